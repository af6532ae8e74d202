# One failed send ended `links` without results

- **Found by:** an independent test of 8896c97, connectors part
  (`connectors-links-send-error-loses-records`).
- **Symptom:** An unreachable target left only `datagrams.partial`.
- **Cause:** Errors of `sendto` and of captures were not handled, and the log was closed only on
  success.
- **Fix:** Such a datagram is `send_failed`, a failed capture ends alone, and both fail the audit
  with their cause. The log is always closed.
- **Cost:** `summary.json` has one more outcome, and `errors`.
- **Test:** `tests/links/test_relay.py`, `test_failed_send_is_an_outcome` and the one after it.
