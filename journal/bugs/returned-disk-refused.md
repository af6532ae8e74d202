# One `resume` without its disk made a run's intact disk outdated

- **Found by:** an independent tester of be7c260, hosts part
  (`hosts2-returned-disk-refused-for-good`).
- **Symptom:** After the volume was mounted again, every `resume` failed. The rules for replicas had
  introduced this.
- **Cause:** The only witness that the new epoch had not served was the empty directory, which the
  mount then hid.
- **Fix:** An epoch that begins without some node's replica starts its clock only after `run.json`
  has recorded that. The absence of that record proves that it has not served.
- **Rejected:** Refusing to begin such an epoch. A store whose `identity` alone is damaged could
  then never be opened.
- **Cost:** None.
- **Test:** `tests/cluster/test_epochs.py`,
  `test_disks_are_current_after_an_epoch_that_began_without_them`; `tests/cluster/test_status.py`,
  `test_clock_of_an_epoch_that_lacked_replicas_needs_a_record`.
