# Backlogs that left no space for one bundle deadlocked

- **Cases:** `replay-known-k1-backlog-deadlock`.
- **Found by:** an independent test of 8896c97, replay part (K1).
- **Symptom:** Two 1 MB neighbors with 15 bundles of 64 kB for each other delivered none.
- **Cause:** A backlog may take the headroom, and nodes move only whole bundles.
- **Fix:** If neighbors with backlogs lack space for each other's bundles, these get the
  largest fragments that fit, and an eviction exchanges them. Each fragment costs 256 B, so with
  nearly no free storage none fits. Custody then permits no move at all, and the scenario is refused,
  unless a lifetime ends within the plan.
- **Open:** If no fragment fits and a third node has space, the scenario runs. It still deadlocks if
  that node's link ends before the eviction starts (`--distant` seed 205891). Expected to fail:
  `test_backlogs_without_space_for_a_fragment_use_a_short_link_to_a_third_node`. Where the free
  storage is just one bundle, small last fragments can take it (seeds 207044 and 209483;
  `test_nearly_full_backlogs_of_unequal_fragments_drain`). Those three were the only failures of
  seeds 200000 to 209999; each had two backlogs of over 90% of a 100 kB store.
- **Cost:** More fragments, only in such plans.
- **Test:** `test_backlogs_that_leave_no_space_for_*` in `tests/protocol/test_distant_congestion.py`.
