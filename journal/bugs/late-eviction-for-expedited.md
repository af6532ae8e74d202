# A deadlock with expedited bundles was detected only after 15 minutes

- **Found by:** a comparison of `--congested` seeds with 0.3.0.
- **Symptom:** Seed 101 delivered 55% of its bytes instead of 100%, and seed 44 93% instead of 97%. The rest outlived its lifetime of about 40 minutes.
- **Cause:** Since 5186d3a, a distance counts only [at an overdue hop](needless-claims.md), so every hop of a cycle must be overdue. A node whose bulk took the storage
  that a neighbor's expedited bundles needed still waited 15 minutes. Both seeds also lost time to [granted claims](opposing-reassemblies-stall.md).
- **Fix:** A node uses the expedited timeout also while it keeps storage for a neighbor's expedited bundles. Both seeds deliver as in 0.3.0.
- **Cost:** More queries meanwhile, at most one per round trip. Of 500 `--congested` seeds, 8 deliver more and none less; 55 end over 1.5 times sooner, and two that much later.
  Some plans with slow links [deliver less](expedited-timeout-delivers-less.md).
- **Test:** `test_submission_that_blocks_an_expedited_one_is_overdue_after_the_expedited_timeout`.
