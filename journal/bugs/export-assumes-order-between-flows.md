# `tune --target` assumed an order between simultaneous flows

- **Found by:** an independent tester of 4ee862d, answers part: `answers8-export-ignores-order-between-flows`.
- **Symptom:** Status 0 for a backlog of three flows with one priority. ION lost 4 of 10 alarms, and HDTN delivered all 10 late.
- **Cause:** Trials queue simultaneous submissions flow by flow, in order of their names. An export has one sender per flow, and they run in parallel.
- **Fix:** After the search, `export/submission_order.py` gives one plan per such flow, in which it is queued last at its source. A miss in the replay of any
  gives status 3. One reversed order would not do: it leaves the middle flow of three in the middle.
- **Cost:** Up to eight more replays. Status 3 for plans that are on time only if the senders happen to interleave well.
- **Limits:** Of more than eight such flows at a node, the most urgent to each destination are replayed. The models of ION's route search and HDTN's pipeline keep the order of the names.
- **Test:** `test_simultaneous_flow_must_be_on_time_behind_the_others` in `tests/tuner/test_export_assumptions.py`.
