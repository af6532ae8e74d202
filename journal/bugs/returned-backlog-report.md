# A returned backlog bundle got a false expiry report

- **Found by:** an independent test of 8896c97, inputs part. Cases: `inputs-backlog-returns-false-report`.
- **Symptom:** A fault-free run failed `delivery.false_report`.
- **Cause:** `Expiry._may_have_left` recognized a returned copy by the source in its header. For a backlog
  that is the original source, not the first custodian.
- **Fix:** It uses the source of the flow, as the audit does. `first_misses.py` reads the same flag, so it is
  corrected too.
- **Cost:** None.
- **Test:** `tests/protocol/test_returned_backlog.py`.
