# A restore under a running daemon erases its own evidence

- **Symptom:** Host a has rover and earth, whose mirrors are on b and c. Host b is lost. The nodes of a are dead, its daemon is not,
  and a backup is copied over its files. Earth restarts and catches up from c. `resume` without b then continues rover from the backup:
  its three later bundles are missing, and the audit passes. If the daemon restarts too, `resume` refuses with "host a has an old disk".
- **Cause:** `check_disk` runs when a daemon confirms an epoch, which it does once. Nothing records catch-up targets before a later
  catch-up. A node that runs during the restore is safe, because it rewrites its store or raises its watermarks.
- **Rejected:** Repeating `check_disk` before each start of a supervisor. A supervisor that outlives the restore restarts nodes by itself,
  and each killed supervisor would wait for all peers.
- **Fix:** A store or mirror that lacks a confirmed frame first syncs a [marker](../catch-up-targets.md#restores-under-a-running-daemon)
  for its host, which counts as an old disk until `check_disk` has replaced it with targets.
- **Test:** `tests/cluster/test_majority.py`, `test_host_restored_under_its_daemon_is_still_old_after_a_partial_catch_up`;
  `tests/cluster/test_old_disk_marker.py`; the model's rule "old-disk marker".
