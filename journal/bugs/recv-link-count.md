# `recv` lost, truncated or repeated files

- **Found by:** An independent test of 8896c97, stores and clients parts:
  `stores-recv-publishes-partial-file`, `clients-recv-link-count`, `clients-recv-paused-saves-twice`,
  `clients-recv-moved-run-repeats`.
- **Symptom:** It published another process's partial file, skipped a file after a hard-link backup, and
  repeated one after a consumer had deleted it, after a pause, or after the run was renamed.
- **Cause:** The only record of a save was the link count of an unlocked staging file, whose name
  depended on the run's path.
- **Fix:** A lock admits one process per run ID, endpoint and directory. A staged name is listed durably
  and then renamed, so "listed and absent" means saved. Where `renameat2` cannot refuse to replace, as
  on NFS, the file is linked and unlinked; a kill between the two is recognized by the inode, unless the
  file was also removed meanwhile. That also covers what 0.3.0 left. For a removed file, see
  repeated-file-without-rename-flag.md.
- **Failed attempts:** None.
- **Cost:** Three more syncs per batch: a single small file takes 9 ms instead of 3 ms on a busy VM, and
  a batch of 2,048 the same 0.28 s.
  Two hidden files exist while `recv` runs, and a second `recv`
  for the same endpoint and directory is refused.
- **Test:** `tests/client/test_output_directory.py`, which ends the process at each system call.
