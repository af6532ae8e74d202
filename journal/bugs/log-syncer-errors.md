# The log syncer and the checkpoint writer ignored disk errors

- **Cases:** `stores-known-k31-log-syncer-ignores-eio`.
- **Found by:** an independent test of 8896c97, stores part.
- **Symptom:** After EIO from the `fsync` of a frame log, the syncer continued and no log had the
  error.
- **Cause:** Both suppressed every `OSError`, and the syncer marked a file as synced before its
  `fsync`.
- **Fix:** The syncer uses the store's `sync_file`, which logs, drops the cached pages and exits
  with 74. A failed write of a checkpoint is logged; the node continues, because a restart verifies
  checkpoints and needs none.
- **Failed attempts:** None.
- **Cost:** Three failed syncs on a host fail the run.
- **Test:** `tests/emulator/test_frame_log_errors.py`.
