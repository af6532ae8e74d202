# `resume` hangs when it collects a stopped run again and a store is damaged (open)

- **Found by:** An independent tester, hosts part: `hosts7-recollection-waits-for-closed-mirror-host`.
  dd7be1a has the same bug.
- **Symptom:** A paced run on two hosts is stopped and collected. A payload in a store is then damaged,
  and the run directory is lost. `resume --hosts` prints "stopping" without end instead of repairing the
  payload from its mirror. No data is lost.
- **Cause:** `LocalHost.collect_results` calls `reopen_nodes`, which only writes `active`. The daemon no
  longer watches the closed run, so no supervisor starts. If a second `resume` starts one, the mirror's host
  still has no mirror server: `start_nodes` returns at once if all of a host's nodes are closed.
  By the code, any other `StoreError` in that export has the same effect.
- **Fix:** None, and none was attempted. It must restart both the supervisor and the mirror server.
- **Workaround:** `stop`, which fails after 90 s, and then `resume`.
- **Test:** `tests/cluster/test_collection.py`:
  `test_rebuilt_directory_repairs_a_payload_that_is_damaged_after_the_collection` (xfail).
