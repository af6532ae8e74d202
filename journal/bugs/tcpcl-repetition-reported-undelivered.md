# The report of an external bundle's second copy denied its delivery

- **Found by:** an independent tester of 3ea0a05, clients part.
- **Symptom:** The second copy expired with "it was not delivered" after the first had been
  delivered.
- **Cause:** A report knew only its own submission.
- **Fix:** A report keeps the source service. If the source is one of several listening nodes,
  `may_be_delivered` is true.
- **Cost:** Such reports are never certain.
- **Test:** `test_report_of_a_repetition_does_not_deny_the_delivery`
