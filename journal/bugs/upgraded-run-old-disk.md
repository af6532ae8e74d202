# An upgraded run accepted a disk of an earlier epoch

- **Found by:** an independent tester of be7c260, hosts part
  (`hosts2-upgraded-run-accepts-old-disk`).
- **Symptom:** Three accepted bundles vanished, with status 0.
- **Cause:** A launcher of 0.3.0 may have died before it reached all hosts, so the oldest assignment
  set the required epoch, even that of a restored disk.
- **Fix:** That allowance ends once `run.json` or a host has recorded the epoch's clock.
- **Cost:** None.
- **Test:** `tests/cluster/test_epochs.py`,
  `test_old_disk_of_an_upgraded_run_is_outdated_once_its_clock_was_seen`.
