# A colliding file name was truncated inside a UTF-8 character

- **Found by:** An independent tester of 8896c97, connectors part:
  `connectors-recv-truncates-name-inside-character`.
- **Symptom:** The second file with a non-ASCII name of 254 bytes got an invalid name, and `recv` printed
  a path that did not exist.
- **Cause:** The encoded stem was sliced to make room for the index.
- **Fix:** Whole characters are removed.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/client/test_output_directory.py`: `test_colliding_name_is_truncated_between_characters`.
