# Backlogs that left no space for one bundle deadlocked

- **Cases:** `replay-known-k1-backlog-deadlock`.
- **Found by:** an independent test of 8896c97, replay part (K1).
- **Symptom:** Two 1 MB neighbors with 15 bundles of 64 kB for each other delivered none.
- **Cause:** A backlog may take the headroom, and nodes move only whole bundles.
- **Fix:** If every neighbor of a group of nodes lacks space for their bundles, their backlogs get the
  largest fragments that fit, and an eviction exchanges them. Each fragment costs 256 B, so with
  nearly no free storage none fits. Custody then permits no move at all, and the scenario is refused,
  unless a lifetime ends within the plan.
- **Cost:** More fragments, only in such plans.
- **Test:** `test_backlogs_that_leave_no_space_for_*` in `tests/protocol/test_distant_congestion.py`.
