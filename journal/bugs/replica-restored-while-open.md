# A replica that was restored while it was open stayed old

- **Found by:** An independent tester of a35685f, core part: `core13-restored-mirror-stays-old`.
- **Symptom:** A backup was restored into a run's directory under its running daemon. After a later host loss, 6 of 9
  accepted bundles were missing, and the audit passed. Overwritten or deleted files lost the stores too, with an error.
- **Cause:** A mirror session and a store kept their descriptors, and went on confirming frames in unlinked files. The
  old files at the path were of the required epoch, so they counted as current.
- **Fix:** A paced run's replica is verified after each frame's sync, before its confirmation, and twice a second while
  idle: its paths must name its descriptors, and its last two frame headers and its ledger's end must be as written. A
  mirror also compares its `owner` file, and the mtime of its payloads. A mirror's session then fails, and the next one
  updates it. A store raises its watermarks, which the restore may have lowered, copies its open files to its path if they
  are intact, and restarts its node. Any other failure of the writer runs the same check, since it may be the first symptom.
- **Limits:** A store's payload file has several writing threads, so its mtime says nothing; if it alone is overwritten,
  its checksums find that at the next use, recovery or close. A node that is killed within about a second of the restore, or
  a restore that changes the files again during the node's restart, equals a restore of a closed store (docs/internals/storage.md).
  If the other replica is lost too, the disk has the same bytes as after a kill at the time of the backup, and only
  [a client that has seen a later frame](../confirmed-sequence.md) reveals the restore. The case without one is the xfail of
  `test_mirrored_store_that_is_killed_before_its_next_verification_keeps_its_commits`.
- **Failed attempts:** None.
- **Cost:** About 12 more system calls per frame on each replica, and two wake-ups per second in each idle node and mirror
  session; not measured. A node whose store is deleted now restarts, where it used to run on until its close.
- **Test:** `tests/emulator/test_changed_replicas.py`, and
  `test_mirror_that_is_restored_while_open_survives_the_loss_of_the_store`.
