# An epoch that never served could become the required one

- **Found by:** seed 502127 of `verification.replica_model`.
- **Symptom:** Every `resume` failed and named a store, although the disks had all bundles.
- **Cause:** A `resume` was interrupted before its clock started, and the next one reached none of
  that epoch's disks, as with swapped addresses. Without a witness the epoch counted as served, and
  `run.json` kept that when the witness returned.
- **Fix:** While the service of the required epoch is only assumed, the layout keeps the names of that
  epoch's replica hosts and the earlier required epoch. The first of those hosts that returns with that
  epoch's assignment decides, by the same rule as if it had been reached at once.
- **Cost:** Two optional fields in `run.json` and `assignment.json`.
- **Test:** That seed in `tests/verification/test_replica_model.py`, and
  `test_returned_host_decides_whether_its_epoch_has_served`.
