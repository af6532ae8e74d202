# The runner scanned its whole batch after each trial

- **Case:** `scale-sweep-dispatch-quadratic`.
- **Found by:** an independent test of aabbd0fe, scale part.
- **Symptom:** A `sweep` of 100,000 replays dispatched about 15 per second.
- **Cause:** `TrialRunner` rebuilt the open keys, copied the pending trials, and intersected both.
- **Fix:** `PendingTrials` keeps a queue for each load, with its counts, and an ended trial leaves the open keys. [Figures](../linear-costs.md).
- **Test:** `test_dispatch_of_a_batch_is_linear_in_its_trials` in `tests/replay/test_scaling.py`.
