# A file was submitted empty, or as a mixture of two versions

- **Cases:** `clients-api-path-of-size-0-sent-empty`.
- **Found by:** an independent test of 8896c97, clients part.
- **Symptom:** `Client.submit` sent 0 bytes for a file in `/proc`, and failed a whole batch for one
  in `/sys`. `send` did not notice that a small file was rewritten while it was read.
- **Cause:** The API trusted `st_size`, and `send` had a second reader without its checks.
- **Fix:** Both use one function, which reads a small file to its end, and compares a second read
  and the modification time. A large file that was modified in the last 10 s is hashed twice, since
  a long write sets that time only when it begins. A file whose writer has paused halfway is a
  mixture on the disk, which no reader can tell.
- **Failed attempts:** None.
- **Cost:** The second read, from the page cache.
- **Test:** `test_file_whose_stated_size_is_wrong_is_read_to_its_end`,
  `test_send_refuses_a_file_that_is_rewritten_while_it_is_read`,
  `test_write_in_progress_is_detected_although_the_modification_time_stays`.
