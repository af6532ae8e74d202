# An epoch that never served can become the required one (open)

- **Found by:** seed 502127 of `verification.replica_model`.
- **Symptom:** Every `resume` fails and names a store, although the disks have all bundles. Nothing
  is lost, and `extract` saves them.
- **Cause:** A `resume` is interrupted before its clock starts, and the next one reaches none of
  that epoch's disks, as with swapped addresses. Without a witness the epoch counts as served, and
  `run.json` keeps that when the witness returns.
- **Fix:** None yet. The layout would have to keep the earlier required epoch and that epoch's
  hosts, until a witness decides.
- **Cost:** None.
- **Test:** `tests/verification/test_replica_model.py`, an expected failure.
