# `send` submitted a file that had changed after its check

- **Found by:** an independent tester of 3ea0a05, clients part (case
  `clients2-send-file-changed-after-check`).
- **Symptom:** A file that a writer truncated while `send` was busy with an earlier one was
  accepted.
- **Cause:** Changes were detected only during a read.
- **Fix:** `send` compares the size and modification time with those of its check. An upload
  compares them with those of its measurement.
- **Cost:** One more `stat` per file.
- **Test:** `test_send_omits_a_file_that_changes_after_the_check`,
  `test_large_file_that_changes_before_its_upload_is_not_sent`
