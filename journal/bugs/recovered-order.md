# The order of recovered bundles depended on wall time

- **Found by:** an independent tester of be7c260, core part
  (`core2-recovered-reports-change-digest`).
- **Symptom:** After a scripted crash, identical runs gave two digests.
- **Second case:** `core2-kill-after-crash-ends-run`. The recomputed ledger then differed, which ends a run.
- **Cause:** Bundles with equal expiries kept the order of their records, which depends on the time
  of the store's last snapshot.
- **Fix:** The sequence number and the length complete the sort key.
- **Cost:** None.
- **Test:** `tests/protocol/test_backlog_recovery.py`,
  `test_slices_do_not_depend_on_the_order_of_the_stored_records`.
