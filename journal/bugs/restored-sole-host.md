# A restored sole host ran on, although others had joined since its backup

- **Found by:** A review of the rules for replicas; then reproduced by the first test below.
- **Symptom:** A host that mirrored itself was backed up, a new host joined, and the backup was restored. Its daemon
  restarted the nodes from the old stores. Clients refuse them by their epoch, but a TCPCL peer cannot, so it could
  receive a bundle again, or submit one to a history that is later given up.
- **Cause:** A daemon asks only the hosts that its disk knows, and that host's own mirrors are as old as its stores.
  A directory that was replaced under a live daemon was not checked at all.
- **Fix:** A restarted sole host waits for a launcher, whose run directory knows the current [epoch record](../epoch-record.md).
  A daemon treats a replaced directory as a restart.
- **Failed attempts:** The host first recorded the ctime of its assignment, and waited only if that differed. A disk image or a
  file system's snapshot preserves the ctime: it equals the disk after a reboot in every byte.
- **Cost:** One `resume` after each reboot of a sole host, unless a launcher is attached.
- **Test:** `tests/cluster/test_returning_hosts.py`: `test_restored_sole_host_starts_no_node_after_another_has_joined` and
  `test_resume_confirms_the_epoch_of_a_sole_host_that_is_restored_under_its_daemon`, which ends with a reboot.
- **A race in that test:** It copied the directory while the nodes ran, and an idle node commits a frame every 0.22 s. Since a host's
  [retained records](restore-during-an-epoch-change.md) apply to a directory that replaces the run's, such a copy is rightly refused if it lacks a frame.
  The test now pauses the writers first, and `test_resume_refuses_an_outdated_backup_of_a_sole_host_under_its_daemon` covers the other order.
