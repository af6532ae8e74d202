# Two cluster tests raced with their runs

- **Found by:** CI at a8ec24d9, with a load of about 120 on 32 cores.
- **Symptom:** `test_power_loss_with_lost_stores_and_then_a_lost_host_lose_no_bundle` had 210 of 221 bundles at its stop, under a passed
  audit. `test_clock_does_not_start_for_a_node_that_lost_its_store_in_the_fast_forward` paused its node after the fast-forward.
- **Cause:** The second ran two other steps before its signal. The first's is unconfirmed: its directory was not kept, and 17 repetitions by a
  second reader delivered everything. Eleven is the rover's last batch, which `status` [omits](open-status-omits-waiting-submissions.md) until
  its next pass, so the test may have stopped the run while those were held. The relay's uplink bundles usually cover that time.
- **Fix:** The second signals at once. The first takes no status before that pass for drained, and prints the counts. No assertion has changed.
- **Wrong guess:** That reading the hosts in turn misses moving bundles. Senders keep their copies for over 120 s. The wait of a further hour
  that followed from it could have hidden a delay, and is gone.
