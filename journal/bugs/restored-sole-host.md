# A restored sole host ran on, although others had joined since its backup

- **Found by:** A review of the rules for replicas; then reproduced by the first test below.
- **Symptom:** A host that mirrored itself was backed up, a new host joined, and the backup was restored. Its daemon
  restarted the nodes from the old stores. Clients refuse them by their epoch, but a TCPCL peer cannot, so it could
  receive a bundle again, or submit one to a history that is later given up.
- **Cause:** A daemon asks only the hosts that its disk knows, and that host's own mirrors are as old as its stores.
  A directory that was replaced under a live daemon was not checked at all.
- **Fix:** Such a host records the ctime of its assignment, which no copy of files preserves. If that differs, it
  waits for a launcher, whose run directory knows the current epoch. A daemon repeats its checks for a replaced directory.
- **Open:** A disk image or a file system's snapshot preserves the ctime. It equals the disk after a reboot in every
  byte, and the host knows no address of a later one, so no rule can treat the two differently. Always waiting for
  `resume` would end the promised restart after a reboot. Storage rule 6 keeps both histories and reports them.
- **Failed attempts:** None.
- **Cost:** One `resume` after such a host's files were copied, or their owner or mode was changed.
- **Test:** `tests/cluster/test_returning_hosts.py`: `test_restored_sole_host_starts_no_node_after_another_has_joined`,
  whose case with a disk image is expected to fail, and
  `test_resume_confirms_the_epoch_of_a_sole_host_that_is_restored_under_its_daemon`.
