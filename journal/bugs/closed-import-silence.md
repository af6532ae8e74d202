# A probe of a closed import got no answer

- **Found by:** an independent test of 8896c97, protocol part. Cases: `protocol-cancelled-import-silence`, and
  K23.
- **Symptom:** After a long outage, a 1 MB bundle expired on a link that was idle and lossless for 15 h.
- **Cause:** Once its cancellation had reached the retry limit, the receiver discarded the session's
  checkpoints. The sender probed with each checkpoint in turn, `ltp.max_retries` times.
- **Fix:** Such a checkpoint causes a new cancellation, which the sender takes as the answer to its probe. A
  delivered block answers with a report even if its reports were acknowledged, unless the timers are fixed and
  do not wait for probes.
- **Cost:** A receiver keeps up to 256 delivered sessions per neighbor in more cases.
- **Test:** `test_probe_of_a_cancelled_import_is_answered` in `tests/protocol/test_stalls.py`, and
  `tests/ltp/test_late_probes.py`.
