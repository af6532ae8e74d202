# `report` failed on a truncated ledger, and left a page that said "passed"

- **Found by:** An independent test of 8896c97, pages part: `pages-truncated-ledger-keeps-old-report`.
- **Symptom:** After a failed audit, `report` exited with 2 and the earlier page stayed.
- **Cause:** Only absent files were skipped, and no reader but the audit verified checksums.
- **Fix:** Every reader verifies the checksums. After an audit that found missing evidence, unreadable
  files are skipped; before it, they are an error.
- **Failed attempts:** None.
- **Cost:** `report`, `explain` and `compare` hash the ledger once.
- **Test:** `tests/analysis/test_audit_command.py`: `test_report_never_passes_a_damaged_ledger`.
