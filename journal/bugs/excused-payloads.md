# One restart excused missing payloads for the rest of a run (partly open)

- **Found by:** An independent test of 8896c97, replay part:
  `replay-known-k6-restart-excuses-missing-payloads`.
- **Symptom:** After an early kill, the deletion of a node's payload socket let a run pass in which that
  node generated 100 of 100 payloads itself.
- **Cause:** A sender took every failed connection for a dead receiver, which any earlier restart
  explained.
- **Fix:** The frame carries the time of the failed connection. If the receiver's process was listening
  by then, the cause is "unsent", which nothing explains. **Open:** the audit itself still accepts a
  frame that was resent without its bytes after a failure of its hop at any plan time. No fault is known
  that has this effect; it takes a defect in the resending code.
- **Failed attempts:** A window of plan time was examined, not built. A restarted node records its
  failure at its checkpoint's time, an idle dead node holds nobody back, and a block is verified when
  its last repair arrives, so a correct run can have days between the two records.
- **Cost:** None.
- **Test:** `tests/emulator/test_payload_mover.py`:
  `test_restart_explains_no_connection_failure_after_the_receiver_listens`. Open part:
  `tests/analysis/test_audit_host_records.py`,
  `test_restart_explains_no_regeneration_at_the_other_end_of_the_run`, expected to fail.
