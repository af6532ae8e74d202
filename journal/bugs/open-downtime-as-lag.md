# Open: killing a node in its scripted downtime reports that downtime as lag

- **Found by:** an independent test of [the frames in flight](../frames-in-flight.md). No fix has been attempted.
- **Symptom:** At 100x, a node is down from 100 s on, and its process is killed at 930 s. The verdict states a lag of 8,490 ms, although no event was late.
  25340c81 states 2 ms with a one-way link, and 2,443 ms with a two-way one. Delivery and the audit are right.
- **Cause, from reading:** While the node awaits repeats, `_record_blocked_lag` measures from the time of its last commit.
- **Expected failure:** `test_restarted_node_without_a_due_event_has_no_lag[True]` in `tests/emulator/test_unsent_frames.py`.
