# The storage chart omitted submissions that their source had not routed yet

- **Found by:** an independent test of 09f38e6c, in a screenshot of a run's report.
- **Symptom:** A source accepts 2 MB in the first 3 minutes of a plan, and its first contact is at 4 h.
  Its curve stayed at 0 until 1 h 14 min.
- **Cause:** A source without an open contact records ACCEPT and STORE when it hands the bundles to
  routing. `RecordedRun.find_peak_storage` used the times of those records.
- **Status:** Fixed: each ACCEPT record also counts from its `created` until its own time. A flow with `retry` does not,
  because the ledger lacks the time at which a retry succeeded.
- **Rejected:** Adding the offered bytes that have no record yet. They include those that the source
  refuses later, and those that wait for a retry.
- **Test:** `tests/report/test_times.py`, `test_storage_of_a_source_counts_from_the_submission`.
