# A fast-forward did not compare its repeated ledger rows after its last checkpoint

- **Found by:** a review of the journal (K46).
- **Symptom:** With a restore that was modified to lack some state, a fast-forward ended with another digest under a passed audit. No
  unmodified run has shown it.
- **Cause:** Only checkpoints, and the close of a wholly unpaced run, compared the rows.
- **Fix:** A fast-forward compares them too, before its clock starts and at a stop.
- **No fix:** The rows of a destroyed disk exist nowhere else, so nothing can be compared with them. The rows of its neighbors on other
  disks are compared.
- **Test:** `test_fast_forward_compares_its_ledger_after_its_last_checkpoint` in `tests/cluster/test_exact_recovery.py`.
