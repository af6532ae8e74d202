# A copy of a run directory delivered acknowledged bundles again

- **Found by:** An independent test of aabbd0fe, stores part: `stores-backup-during-collection-repeats`.
- **Symptom:** A backup from during the collection delivered 5 of 5 acknowledged files again. So did any copy of an ended run, on one machine too.
- **Cause:** The collecting directory was identified by a token in `run.json`, which every copy has.
- **Fix:** The collection first records the directory's identity in `control/acknowledged.json`. A launcher or receiver that finds another one writes
  `acknowledged/unknown`. A run of an earlier release gets the record at its next `recv`.
- **Limits:** A copy of a one-machine run from before its end continues separately, as the manual permits; only clients witness that. A copy of a
  run that 0.5.0 has ended, from before its next `recv`, equals a moved run, which that release permits (`earlier-release-copy-repeats`). A
  backup from while a receiver was open is undetected if that receiver is killed and the backup is restored in place, as is a snapshot.
- **Failed attempt:** The identity was the ctime of a file that never changed. An independent test showed that `cp -al` and `chown` then
  disabled the original (`backup-disables-original`), and that an incremental restore was undetected (`incremental-restore-repeats`). It is
  now the birth time of a directory that each receiver replaces. As a file, a backup's hard link preserved it (`hard-link-restore-repeats`).
- **Cost:** Ten more syncs per receiver of an ended run. After a move to another file system, `recv` refuses an ended run's remaining bundles until that marker is deleted.
- **Test:** `test_backup_from_during_the_collection_serves_no_receiver` in `tests/cluster/test_collection.py`;
  `test_copy_of_an_ended_run_serves_no_receiver` in `tests/client/test_ended_stores.py`; `tests/client/test_ended_run_backups.py`.
