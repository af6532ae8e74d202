# A restore under a running daemon was missed while its processes restarted

- **Found by:** Two fault runs that restored a host within seconds of a failover.
- **Symptom:** With two workers, the restored mirror became the store, and clients got bundles again or lost them. Unless a client
  or the lost host had witnessed a later frame, the audit could pass.
- **Cause:** `RestoreGuard` kept each replica's last synced frame in the runtime directory, which `LocalHost.kill_processes` deletes: in
  every new epoch, after a lost lease and after a failure.
- **Fix:** The guard also writes the epoch, term and sequence number to a second directory in shared memory, which is removed when the run
  is closed or removed. That record can make a replica suspect, but never verifies one, and a version in the runtime directory outranks it.
  It moves with a store in `demote_stores`, and to a directory that replaces the run's under a running daemon.
- **No false suspicion:** A replica without confirmed frames has no record, so a fast-forward can be rolled back. A promoted, re-seeded or
  forced replica gets a later epoch or term, and overwrites its record. An empty one never marks its disk. In 10,000 schedules of the
  model, a replica with frames was behind its record in 209, each time on a restored host.
- **Rejected on paper:** Keeping the versions themselves, which have no epoch: a copy from a later epoch can have a lower term. One record
  per node: a host can have an outdated store beside a current mirror.
- **Cost:** One more `pwrite` to shared memory per sync, and a page per replica. A host of a failed run, or one that never learns of the close, keeps the
  pages, since `resume` needs them. They used to outlast the run's directory too. Each such directory now names its daemon's, and a daemon deletes those of
  its deleted runs when it starts, exits or gets a new run. Doing so at once would lose the evidence between the two steps of a restore.
- **Limit:** A reboot loses the records.
  A restored replica that no later epoch has overwritten stays behind its record, and marks its disk again when a node opens it.
- **Test:** `tests/cluster/test_restore_detection.py`, from `test_restore_is_detected_after_a_daemon_has_killed_its_processes` on.
