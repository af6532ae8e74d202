# Without a source's ledger, the delivered curve ended above the summary's figure

- **Found by:** An independent test of 8896c97, pages part, in a note to `pages-truncated-ledger-keeps-old-report`.
- **Symptom:** After a ledger file was deleted, the curve ended at twice the delivered bytes of the summary.
- **Cause:** The audit counts only deliveries whose acceptance it has read. The chart summed all.
- **Fix:** The charts of `report` and `compare` omit the streams whose source has no ledger.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/analysis/test_audit_command.py`:
  `test_delivery_curve_ends_at_the_total_of_the_summary_without_a_source_ledger`.
