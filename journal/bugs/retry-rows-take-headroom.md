# `--backlog-at` wrote a backlog that a continuation refused

- **Found by:** an independent test of a4f9525, storage part (`storage10-retry-continuation-refused`).
- **Symptom:** Two 100 kB neighbors with `retry` flows for each other deliver 88 of 88, but their backlog before the contact "can never leave".
  4ee862d refuses it too; 0.3.0 ran it and delivered none.
- **Cause:** The ledger does not tell a deferred acceptance from a submission that awaits a retry, so the file listed both up to the whole budget.
  A source leaves headroom for one bundle, which an exchange needs.
- **Fix:** Such a row must leave space for its own largest bundle, unless it is its source's first. Admission requires at least that.
- **Comparison:** Of 189 random pairs with opposing `retry` flows, 36 continuations were refused, and none is now. No file omits a submission that the same plan accepts without `retry`.
- **Cost:** The file can omit more of the submissions that await a retry; the warning counts them. Files that were written earlier must be written again.
- **Test:** `test_retry_submissions_leave_headroom_unless_first`. `test_submissions_that_await_a_retry_are_not_in_custody` expected 13 rows of a source
  that accepts 12, and now compares the count with a run without `retry`.
