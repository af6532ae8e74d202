# An early power loss failed the audit

- **Found by:** an independent tester of dd7be1a, core part: `core4-power-loss-unrecorded-restart`.
- **Symptom:** All processes died after a sender's first checkpoint, while its receiver's frame log was empty.
  The resumed run failed `delivery.regenerated`, in 2 of 48 attempts.
- **Cause:** With new shared memory and an empty log, the receiver recorded no restart. The sender's retained
  frames named a stream to its earlier process, and only that record explained them.
- **Fix:** A frame log that exists shows a restart, even if it is empty. Frames from a sender's checkpoint count as
  lost in transit, which the sender's restart explains, in case the power loss removed that file too.
- **Cost:** None.
- **Test:** `test_restart_with_an_empty_frame_log_is_recorded` in `tests/cluster/test_payload_evidence.py`.
