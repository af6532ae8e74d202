# `tune --target` assumed an order between simultaneous flows

- **Found by:** an independent tester of 4ee862d, answers part: `answers8-export-ignores-order-between-flows`.
- **Symptom:** Status 0 for a backlog of three flows with one priority. ION lost 4 of 10 alarms, and HDTN delivered all 10 late.
- **Cause:** Trials queue simultaneous submissions flow by flow, in order of their names. An export has one sender per flow, and they run in parallel.
- **Fix:** After the search, `export/submission_order.py` gives one plan per such flow, in which it is queued last at its source. A miss in the replay of any
  gives status 3. One reversed order would not do: it leaves the middle flow of three in the middle.
- **Cost:** Up to eight more replays. Status 3 for plans that are on time only if the senders happen to interleave well.
- **Limits:** Of more than eight such flows at a node, the most urgent to each destination are replayed. The models of ION's route search and HDTN's pipeline keep the order of the names.
- **Test:** `test_simultaneous_flow_must_be_on_time_behind_the_others` in `tests/tuner/test_export_assumptions.py`.

## The check needed an exact tie

- **Found by:** an independent tester of 6ae7e87, answers part: `answers10-export-order-check-needs-exact-tie`.
- **Symptom:** Status 0 for an urgent backlog beside flows of time 0, and for an urgent flow 10 ms before the others. ION lost 5 of 10 submissions, or the urgent file.
- **Cause:** The replay only gave a backlog the last index, but a backlog is queued before every submission. Other flows were tied only at equal nanoseconds.
- **Fix:** A flow is tied if another submits up to 2 s after it. The replay delays it by the least time that puts it last. A backlog becomes
  submissions at that time, with the lifetimes and deadlines that it had left.
- **Cost:** More plans have tied flows, and so get the further replays. A tied submission in the last 2 s of a pass can miss it in the replay.
- **Limits:** The 2 s are an allowance: on a loaded machine, a lead of 1 s of wall time still made one submission late in ION. A long backlog can take its sender
  longer. The delay also moves the flow's deadlines, by up to 2 s; fixed ones would refuse every short deadline beside a steady flow.
- **Test:** `test_flow_must_be_on_time_behind_those_that_start_just_after_it` in the same file.
