# One restart excused missing payloads for the rest of a run

- **Found by:** An independent test of 8896c97, replay part:
  `replay-known-k6-restart-excuses-missing-payloads`.
- **Symptom:** After an early kill, the deletion of a node's payload socket let a run pass in which that
  node generated 100 of 100 payloads itself. With an injected defect, so did frames that were resent
  without their bytes, an unknown payload stream, and a stream that its sender had closed.
- **Cause:** The sender marked every frame in advance as "lost in transit, if its bytes are missing", and a
  failure of the hop at any time explained that cause.
- **Fix:** A failure explains a loss only if it ended the process or connection that had the bytes. The
  recipient decides that, and the default is "unsent", which nothing explains.
  - A resent message, and a frame with a payload stream, carry the monotonic time at which their connection
    was opened. The recipient accepts the loss only if it began to listen later.
  - A coordinator applies the same rule, and forwards its result, because hosts share no clock.
  - Messages from a frame log, a checkpoint or a replay count as explained.
  - A sender whose payload stream fails while its receiver runs records "unsent" itself.

  The audit still requires the failure's record. The ledger format is unchanged, so earlier runs keep their verdicts.
- **Failed attempts:** A window of plan time. A restarted node records its failure at its checkpoint's
  time, so a prototype added a second record at the end of the recomputation. Its rule was that a loss
  follows its hop's last failure record by at most the plan's longest delay. The ledgers of correct runs of
  `verification.exact_recovery`, with real payloads, broke that rule:
  - Dated by its block's verification, in 9 of 24 runs, by up to 2,072 s against a delay of 120 s.
  - Dated by its block's first frame, in none of 24. On a plan with a delay of 600 s and rare return
    contacts, it did in 1 of 16, by 2,552 s.

  A sender can be far ahead of a dead receiver, and a lost host erases how far its nodes had come.
- **Replaced test:** An expected failure required the audit to reject a ledger with a restart at plan time 0
  and a loss at the end. A correct run has that ledger if a sender without a checkpoint is killed near the
  end. Its replacement injects the defects into node processes after a real restart.
  `tests/emulator/test_recomputation.py` relied on the sender's mark, which was the bug. It has no inbox, so it
  marks the frames that its source sends during the replay, and no others. It audits the unchanged ledgers.
- **Cost:** 8 more bytes per message, and 4 per frame with a payload.
- **Test:** `test_restart_explains_no_later_loss` in `tests/cluster/test_payload_evidence.py`, and
  `test_restart_explains_no_connection_failure_after_the_receiver_listens`.
