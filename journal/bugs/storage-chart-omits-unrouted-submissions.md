# The storage chart omitted submissions that their source had not routed yet

- **Found by:** an independent test of 09f38e6c, in a screenshot of a run's report.
- **Symptom:** A source accepts 2 MB in the first 3 minutes of a plan, and its first contact is at 4 h.
  Its curve stayed at 0 until 1 h 14 min.
- **Cause:** A source without an open contact records ACCEPT and STORE when it hands the bundles to
  routing. `RecordedRun.find_peak_storage` used the times of those records.
- **Status:** Fixed: each ACCEPT record also counts from its `created` until its own time. That is wrong for a retried
  submission, so a flow with `retry` instead defers its records by at most the retry period of 1 min. Its curve lags by
  up to that much, and by the whole deferral in runs of earlier releases.
- **Rejected:** Adding the offered bytes that have no record yet. They include those that the source
  refuses later, and those that wait for a retry. No deferral with `retry`, which costs an event per submission.
  A record of each retry, which needs a new ledger format.
- **Test:** `tests/report/test_times.py`, `test_storage_of_a_source_counts_from_the_submission` and
  `test_storage_of_a_source_has_the_accepted_submissions_of_a_retry_flow`.
