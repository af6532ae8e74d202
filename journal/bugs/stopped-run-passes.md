# `audit --require-delivery` passed a stopped run

- **Found by:** An independent test of 8896c97, recovery part: `recovery-audit-passes-stopped-run`.
- **Symptom:** "Every byte was delivered", for 7,100 of 100,000 planned submissions.
- **Cause:** Only the launcher knew of the stop, and the verdict compared deliveries with what had been
  offered.
- **Fix:** The audit finds the stop in the `END` records, and counts the flows' submissions that it
  prevented. They count as undelivered, and every verdict states the stop.
- **Failed attempts:** None.
- **Cost:** `--require-delivery` now gives 3 for a paced run that is stopped before its flows end.
- **Test:** `tests/analysis/test_audit_command.py`: `test_stop_is_found_in_the_ledger`.
