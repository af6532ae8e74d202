# Two cluster tests raced with their runs

- **Found by:** CI at a8ec24d9, with a load of about 120 on 32 cores.
- **Symptom:** `test_power_loss_with_lost_stores_and_then_a_lost_host_lose_no_bundle` had 210 of 221 bundles at its stop, under a passed
  audit. `test_clock_does_not_start_for_a_node_that_lost_its_store_in_the_fast_forward` paused its node after the fast-forward.
- **Cause:** The first stops at one status without stored bytes. The hosts are read in turn, so a status can miss bundles that move between
  them. This is inferred from the code: the run's directory was not kept. The second ran two other steps before its signal.
- **Fix:** The first needs a second such status, two cycles of passes later. The second signals at once. No assertion has changed.
