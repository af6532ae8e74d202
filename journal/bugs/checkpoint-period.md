# Some values of the checkpoint period crashed every node

- **Cases:** `recovery-checkpoint-period-crashes-nodes`.
- **Found by:** an independent test of 8896c97, recovery part.
- **Symptom:** `LIGHTTIME_CHECKPOINT_SECONDS` of `0`, `30s` or nothing gave tracebacks in all nodes.
- **Cause:** Each node passed the text to `float`, and divided by it.
- **Fix:** The value is a duration. Empty means the default, and 0 no checkpoints. `run`, `resume`
  and `host` refuse other text with status 2.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** The tests of the period in `tests/cluster/test_recomputation_faults.py`.
