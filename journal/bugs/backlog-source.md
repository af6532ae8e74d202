# The submission table gave a backlog's custodian as its source

- **Cases:** `results-submission-table-backlog-source`.
- **Found by:** an independent test of 8896c97, results part.
- **Symptom:** `source` was `orbiter` for a row created at `rover`, and so was the title of
  `explain`.
- **Cause:** Both used the node at which the flow enters the run.
- **Fix:** They use the source in the bundle's header.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_source_of_a_backlog_row_is_not_its_custodian`.
