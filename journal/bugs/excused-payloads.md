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
- **Failed attempts:** A window of plan time. A restarted node records its failure at its checkpoint's
  time, so a prototype added a second record at the end of the recomputation. Its rule was that a loss
  follows its hop's last failure record by at most the plan's longest delay. The ledgers of correct runs of
  `verification.exact_recovery`, with real payloads, broke that rule:
  - Dated by its block's verification, in 9 of 24 runs, by up to 2,072 s against a delay of 120 s.
  - Dated by its block's first frame, in none of 24. On a plan with a delay of 600 s and rare return
    contacts, it did in 1 of 16 (seed 11: `kill_beside_paused_nodes`, `corrupt_checkpoints`, `lose_host`), by 2,552 s.

  That run was not diagnosed. A sender can be far ahead of a dead receiver, and a lost host erases how far
  its nodes had come, so no record bounds the affected frames. A wider window would only be fitted to the seeds.
- **Cost:** None.
- **Test:** `tests/emulator/test_payload_mover.py`:
  `test_restart_explains_no_connection_failure_after_the_receiver_listens`. Open part:
  `tests/analysis/test_audit_host_records.py`,
  `test_restart_explains_no_regeneration_at_the_other_end_of_the_run`, expected to fail.
