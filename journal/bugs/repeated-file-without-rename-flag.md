# Without `RENAME_NOREPLACE`, `recv` can repeat a file (open)

- **Found by:** A developer, by reading, while replacing the link with a rename.
- **Symptom:** On a file system such as NFS, `recv` is killed between its link and its unlink. If the
  saved file is then removed, the next `recv` saves it again.
- **Cause:** The staged file then has one link, as it had before the link was made. `recv` prefers a
  repeated file to a lost one.
- **Fix:** None.
- **Failed attempts:** Three were examined, not built, because each breaks another promise. A plain
  rename after a check can replace a user's file. A rename over a placeholder shows consumers an empty
  file or a dangling link under the final name. The staged file's change time also changes when a
  backup links it, which would skip a file.
- **Cost:** None.
- **Test:** `tests/client/test_output_directory.py`:
  `test_kill_repeats_no_removed_file_without_the_rename_flag`, expected to fail.
