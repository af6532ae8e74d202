# A replica that was unreadable for a moment was replaced with a damaged copy

- **Found by:** An independent tester of 79e59a3, replicas part: `replicas15-unreadable-mirror-log-replaced`.
- **Symptom:** A payload was damaged in one replica, and reads of the other one failed for 4 s. The payload was lost. On
  one machine, 3 s of read errors failed the run. Both were regressions of [3b793fc](replica-restored-while-open.md).
- **Cause:** The verification of an open replica took a read error for a change, and ended the session or the store. The
  next opening took the unreadable log for a corrupt one, and a full copy deleted the only intact bytes.
- **Fix:** The verification skips a range that it cannot read, and an idle session ignores a read error of `owner`.
  `install_replica` refuses a copy while a piece that is damaged in it is unreadable in the old replica, so the node
  repeats the copy, in either direction. The rewrite of a store from its open files is exempt: it has only one attempt.
- **Failed attempts:** None.
- **Cost:** If a payload is damaged in one replica and permanently unreadable in the other, and that one needs a full
  copy, the node waits until the operator deletes the file that the error names. An overwrite of an open log is not
  noticed while it is unreadable.
- **Tests:** In `tests/emulator/test_mirror_read_errors.py`: `test_read_errors_of_an_open_replica_are_not_a_change`,
  `test_replica_with_an_unreadable_log_is_not_replaced_with_a_damaged_copy` and
  `test_unreadable_mirror_is_replaced_once_its_payload_file_is_deleted`.
