# The power loss of the custody order test could precede the first synced loop

- **Found by:** a CI run. `test_stores_have_every_undelivered_bundle[0-0-real-False]` passed its custody check, but its images had no returned bundle.
- **Cause:** The test timed the power loss by the plan time of the events, but examines synced data. No event of an unpaced run waits for a sync. In a
  reproduction, the events were at round 46 and the synced log of node `a` at round 0.36. The product is right; such an image tests nothing.
- **Fix:** The power loss also waits until the synced log of `a` has a returned bundle. The seeds, the latencies, the earliest time and the assertions are unchanged.
- **Wrong guess:** That the failure was rare, since 44 repetitions had passed. One of four runs failed on idle cores. With the fix, 12 of 12 passed.
