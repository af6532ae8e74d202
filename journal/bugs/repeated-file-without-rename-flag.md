# Without `RENAME_NOREPLACE`, `recv` could repeat a file

- **Found by:** A developer, by reading, while replacing the link with a rename.
- **Symptom:** On a file system such as NFS, `recv` is killed between its link and its unlink. If the
  saved file is then removed, the next `recv` saves it again.
- **Cause:** The staged file then has one link, as it had before the link was made.
- **Fix:** `recv` records which file it is about to link. After a kill, that file is unsaved if its
  inode has not changed since the last write, and saved if the directory has the inode. Otherwise it
  was either saved and removed, or linked by a backup, and nothing on the disk tells which. `recv` then
  sets it aside and refuses that bundle, until the user deletes the copy or moves it back.
- **Failed attempts:** Three were examined, not built, because each breaks another promise. A plain
  rename after a check can replace a user's file. A rename over a placeholder shows consumers an empty
  file or a dangling link under the final name. Taking a new change time as proof of the link
  would skip a file after a backup.
- **Cost:** On such file systems, one more small write and two `stat` calls per file, and up to one
  clock tick per batch. Not measured, and tested only with a simulated refusal of the flag.
- **Test:** `tests/client/test_output_directory.py`:
  `test_kill_at_any_system_call_repeats_and_skips_nothing`, which also counts the refusals.
