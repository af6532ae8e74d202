# `resume --hosts` refused a healthy run under load

- **Found by:** The history check on three daemons with `--commands`, seed 771302, when an omitted host was added again.
- **Symptom:** "the mirror of node station1 on host host0 may lag", with the advice to use `--force`, although every replica was current. Nothing was lost.
- **Cause:** `read_commit_extents` read a replica's [acknowledged frame](restored-host-accepts-another-backup.md) after its log. A running node commits in between, so
  each replica seemed to lack an acknowledged frame, at every attempt for 5 s. The replica model reads a host in one step, and cannot find such a race.
- **Fix:** The number is read before the log, as the versions are.
- **Test:** `test_commit_during_the_inventory_is_not_taken_for_a_lost_frame` in `tests/cluster/test_restore_detection.py`.
