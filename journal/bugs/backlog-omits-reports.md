# A backlog file omits pending expiry reports

- **Found by:** reading docs/reports.md, which states the limit.
- **Symptom:** A report that is on its way at `--backlog-at` never arrives in the continuation.
- **Cause:** A backlog has rows only for submissions.
- **Fix:** Open, and not attempted: it needs a new kind of row, and an audit of reports whose
  subjects are not in the run.
- **Test:** `test_continuation_delivers_a_pending_expiry_report`, an expected failure
