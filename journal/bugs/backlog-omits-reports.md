# A backlog file omitted pending expiry reports

- **Found by:** reading docs/reports.md, which states the limit.
- **Symptom:** A report that is on its way at `--backlog-at` never arrives in the continuation.
- **Cause:** A backlog has rows only for submissions.
- **Fix:** A pending report is written as a row of 1 B that has outlived its lifetime, at the report's
  custodian. The continuation expires it at once, so the file format and the audit are unchanged. One
  row per report, not per subject, keeps the storage within 1 B of the report's.
- **Failed attempts:** None. A new kind of row was not built: the audit would have to accept reports
  whose subjects are not in the run.
  A longer `lifetime` setting at first delivered such rows as data (`changes5-report-rows-delivered-as-data`,
  by an independent tester). An expired row of 1 B now keeps its lifetime.
- **Cost:** The continuation counts these rows as offered and expired, so it is not fully delivered.
  At first, a store full of reports gave a file that exceeded it (`changes5-backlog-reports-exceed-storage`,
  by an independent tester). Up to 1 in 257 of such a store's reports is now omitted, with a warning.
- **Test:** `test_continuation_delivers_a_pending_expiry_report`,
  `test_pending_report_has_one_row_at_its_custodian`, `test_store_that_is_full_of_reports_gives_a_backlog_that_fits`,
  `test_longer_lifetime_does_not_turn_a_report_into_data`.
