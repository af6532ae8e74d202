# A store without an asynchronous commit was never verified

- **Found by:** An independent tester of 79e59a3, replicas part: `replicas15-idle-store-is-not-verified`.
- **Symptom:** A backup was restored into a run's directory during a node's scripted downtime. After a later power loss,
  3 of 6 accepted bundles were missing, and the audit passed.
- **Cause:** The idle verification of [replica-restored-while-open.md](replica-restored-while-open.md) runs on the writer's
  thread, which only the first asynchronous commit started. A node in a downtime, or one that waits for a neighbor or its
  mirror after a restart, makes no such commit.
- **Fix:** A paced store starts that thread when it opens. Waiting commits stay on the caller's thread until the first
  asynchronous one, and `close` joins the thread before the fork of a scripted crash. A node that waits for a neighbor
  polls for its store's failure. A recovery verifies its files before each attempt to reach a mirror. Such a store
  keeps its stored identity, since the new epoch is not complete. Its watermarks are raised at least to their value before
  the recovery, because no frame records that the previous incarnation's last one was confirmed.
- **Limits:** An attempt to reach a mirror's host that does not answer takes 5 s or more, and nothing is verified meanwhile,
  nor during the session that follows. A kill in that interval is the open case of the other file.
- **Failed attempts:** None.
- **Cost:** One thread and two wake-ups per second from the opening of a paced store on; not measured.
- **Test:** In `tests/emulator/test_changed_replicas.py`: `test_store_without_a_commit_since_its_recovery_is_rewritten`,
  `test_overwritten_store_requires_the_last_frame_of_its_previous_incarnation` and
  `test_store_that_waits_for_its_mirror_is_rewritten`.
