# A damaged frame log was resent in part

- **Cases:** `results-corrupt-host-log-changes-result`,
  `recovery-corrupt-host-log-is-resent-incompletely`.
- **Found by:** an independent test of 8896c97, results and recovery part.
- **Symptom:** After one flipped bit in a coordinator's open log, a recomputed peer delivered 0 of
  100 bundles with a passed audit, or failed at every `resume`.
- **Cause:** `FrameLog.read_chunks` ended silently at a bad checksum, and the coordinator then
  reported the log's full time.
- **Fix:** A read that ends before the log's end raises `LostFramesError`, so the host's nodes emit
  the frames again. An unreadable sector counts as damage, and is logged.
- **Failed attempts:** None.
- **Cost:** None without a fault.
- **Test:** `tests/emulator/test_frame_log_errors.py`, and
  `test_damaged_log_for_a_replaced_host_is_recomputed`.
