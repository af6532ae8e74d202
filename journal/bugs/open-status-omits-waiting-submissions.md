# Open: `status` shows no stored bytes at a source whose submissions wait for a pass

- **Symptom:** With 11 products held at a source without an open link, `stored_bytes` is 0 until the pass begins. 0.5.0 does the same.
- **Cause:** `write_status` publishes the budget's usage, but a flow defers its decisions until its dispatch time.
- **Related:** The 11 bundles that a test lacked in `status-races-in-cluster-tests.md` match such a batch. That failure was not reproduced.
- **Found by:** an independent test, inputs part.
- **Expected failure:** `test_status_counts_submissions_that_wait_for_a_pass` in `tests/cluster/test_status_stored_bytes.py`.
