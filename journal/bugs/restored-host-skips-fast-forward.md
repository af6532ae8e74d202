# A restored host without mirrors served clients from its old store

- **Found by:** an independent tester of 79e59a3, core part (`core15-restored-host-skips-fast-forward`).
- **Symptom:** With `mirror = false`, a host's directory was restored from a backup made during the fast-forward.
  Three accepted files were gone, a bundle ID was reused, and the audit passed.
- **Cause:** A host without `served.json` got the record with the clock, whatever its nodes had stored.
- **Fix:** The clock starts only after every host with nodes has that record. So once the clock has provably started, a
  host of the epoch with neither the record nor a confirmed frame has been rolled back. The proof is a host's clock,
  `served_epoch` in `run.json`, or a confirmed frame if no earlier epoch may have served. The hosts are read after the proof, so a concurrent start
  raises no alarm. A launcher or daemon then fails the run and names the store, and `resume` refuses until the disk returns.
  Epochs that a release up to 0.3.0 began have no such record, and are not checked.
  [Witnesses](../confirmed-sequence.md) have since replaced this check, and cover the cases below that it did not.
- **Rejected:** Failing only in `set_elapsed_time`. After a power loss of all hosts, `record_service` writes the record
  first, and `resume` would continue from the old store in a new epoch.
- **Not covered:** A backup from after the record, which is the limit in `docs/internals/storage.md`, and
  [a restore after a failed `resume`](restore-after-failed-resume.md). Read, not tested: a backup whose store has confirmed
  frames of an earlier epoch; an epoch with `has_stores` whose clock no host still has, unless a launcher finds it in `run.json`;
  and a run without any remaining proof, as when all hosts and `run.json` are restored, or the only host with nodes
  is restored and its daemon starts the clock.
- **Cost:** While the records of a run without mirrors differ, each attempt to start the clock reads the hosts' inventories.
- **Test:** `test_restored_host_fails_the_run_until_its_disk_returns`, `test_deleted_service_record_is_no_rollback`.
