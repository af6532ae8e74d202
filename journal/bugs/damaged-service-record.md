# A damaged `served.json` blocked a run

- **Found by:** an independent tester of be7c260, hosts part
  (`hosts2-damaged-served-file-blocks-run`).
- **Symptom:** `resume`, `stop` and `extract` failed. The rules for replicas had introduced this.
- **Cause:** The decoding error was not handled.
- **Fix:** A damaged record counts as saying that the assignment's epoch has served, and is written
  again before the next assignment.
- **Cost:** None.
- **Test:** `tests/cluster/test_status.py`,
  `test_damaged_service_record_stands_for_the_epoch_of_its_assignment`.
