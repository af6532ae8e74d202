# A copy of a run directory delivered acknowledged bundles again

- **Found by:** An independent test of aabbd0fe, stores part: `stores-backup-during-collection-repeats`.
- **Symptom:** A backup from during the collection delivered 5 of 5 acknowledged files again. So did any copy of an ended run, on one machine too.
- **Cause:** The collecting directory was identified by a token in `run.json`, which every copy has.
- **Fix:** The collection first records the directory's identity in `control/acknowledged.json`. A launcher or receiver that finds another one writes
  `acknowledged/unknown`. A run of an earlier release gets the record at its next `recv`.
- **Limits:** A copy of a one-machine run from before its end continues separately, as the manual permits; only clients witness that. A restore in
  place that leaves `control/acknowledged.identity` untouched is not detected.
- **Failed attempts:** None.
- **Cost:** After a move to another file system, or a `chmod -R`, `recv` refuses an ended run's remaining bundles until that marker is deleted.
- **Test:** `test_backup_from_during_the_collection_serves_no_receiver` in `tests/cluster/test_collection.py`;
  `test_copy_of_an_ended_run_serves_no_receiver` in `tests/client/test_ended_stores.py`.
