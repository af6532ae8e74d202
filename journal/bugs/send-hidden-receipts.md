# `send` hid files that the node had accepted

- **Cases:** `clients-send-hides-accepted-files`.
- **Found by:** an independent test of 8896c97, clients part.
- **Symptom:** If a file disappeared, `send` exited with 2 and listed 5 of 8 accepted files.
- **Cause:** An exception from the iterable of submissions left the pipelined replies unread.
- **Fix:** `submit_stream` yields all earlier results before it raises. An unreadable file is that
  file's error only. After a stop, an interrupt or a closed output, `send` says that unlisted files
  may have been accepted.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_send_lists_every_accepted_file_if_another_disappears`,
  `test_stream_yields_all_results_before_the_error_of_its_input`,
  `test_send_says_that_the_outcome_is_unknown_if_the_run_ends`.
