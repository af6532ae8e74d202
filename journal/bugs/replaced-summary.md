# `audit` destroyed the earlier summary

- **Found by:** An independent test of 8896c97, replay part: `replay-audit-erases-summary`,
  `replay-known-k33-audit-rewrites-old-summary`.
- **Symptom:** Without a ledger, `audit` replaced a run's only results with zeros. It also replaced the
  digest of a run of 0.1.0.
- **Cause:** It overwrote `summary.json` whenever its result differed.
- **Fix:** It first copies the file to the next free `summary.N.json`, and says so. `summary.json` still
  changes, because `report` must show a failed audit.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/analysis/test_audit_command.py`: `test_every_replaced_summary_is_kept`.
