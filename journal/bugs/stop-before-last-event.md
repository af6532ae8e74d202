# A stop before an event at the plan's end counted as a finished run

- **Found by:** an independent test of aabbd0fe, stores part. Case: `stores-stop-at-plan-end-exits-0`.
- **Symptom:** Exit status 0 and another digest, while the summary said `is_stopped`.
- **Cause:** A node publishes the time before which it has no event. That can equal the plan's end while an event at the end is left, and
  the launcher took it for completion.
- **Fix:** A node that closes before completion publishes an earlier time, and the exit status follows the summary.
- **Test:** `test_node_that_is_stopped_before_the_events_at_the_plan_end_has_not_reached_it` in `tests/emulator/test_synchronizer.py`.
