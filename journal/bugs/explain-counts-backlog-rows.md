# `explain` gave a count that included other flows

- **Found by:** an independent tester of 97fd3c9, answers part.
- **Symptom:** In a continuation, it refused `f:136` with "'f' offered 200".
- **Cause:** The count is that of the summary's flow, which includes its backlogs.
- **Fix:** The message names them.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_report_writes_a_backlog_that_explain_and_report_show`.
