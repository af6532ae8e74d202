# The audit passed although carried frames never arrived

- **Found by:** an independent test of 8896c97, history part. Cases:
  `history-reconnection-changes-result-silently`.
- **Symptom:** Frames that a closed connection dropped looked like link loss, and the audit passed.
- **Cause:** The audit matched each reception with a transmission, but not the reverse.
- **Fix:** `link.unreceived` requires every burst inside a loss-free actual contact to arrive whole, unless
  the receiver was down, either node ended first, or one had an unscripted restart.
- **Failed attempts:** Fault seed 79 failed the first version: a node died before its first commit, so it had no
  `RESTART` record. A `FAILURE` record at the start of its ledger now counts as one.
- **Cost:** None measured.
- **Test:** The defect `drop_frames_for_a_minute`, and two edits in `tests/analysis/test_audit_tampering.py`.
