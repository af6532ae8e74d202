# Open: a hard link backup of a live run directory ends its vote

- **Found by:** an independent test, replicas part. Release 0.5.0 does the same.
- **Symptom:** After `cp -al run backup`, a run on two hosts has no failover when it loses one, and `resume` needs `--force`. Nothing warns of it earlier.
- **Cause:** A link changes the ctimes that `directory_stamps.read_identity_ctime` compares.
- **Expected failure:** `test_run_directory_keeps_its_vote_after_a_hard_link_backup` in `tests/cluster/test_hard_link_backups.py`.
