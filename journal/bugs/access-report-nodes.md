# Passes of an access report went to the wrong nodes

- **Found by:** an independent test of 8896c97, inputs part (`inputs-access-report-wrong-nodes`).
- **Symptom:** Two satellites with sensors of one name became one node; a table with an unrecognized
  heading took the previous one; rows were skipped.
- **Cause:** A heading was matched by a prefix without spaces, and stayed in force. Every other line
  was skipped.
- **Fix:** A heading applies to one table, and may have spaces. A sensor name that two objects share
  stands for its owner. Headings of three objects, and unreadable rows with two times, are errors.
- **Rejected:** Always naming the owner. It would rename the nodes of reports that loaded correctly.
- **Cost:** None.
- **Test:** `tests/scenario/test_access_reports.py`, `test_each_table_has_its_own_nodes` and the one
  after it.
