# Open: a link with 85% to 90% planned loss keeps bundles from a loss-free route

- **Found by:** an independent test, limits part.
- **Symptom:** None of 20 bundles of 100 kB arrives in 50 h. The source sends 1.39 GB on the lossy link, cancels 296 sessions at the retry
  limit, and never tries the relay. With a loss of 80% or 95%, all arrive, and so they do in plans of 17 h or less, which is not explained.
- **Cause (inferred):** `solvers.tables._compute_goodput` multiplies the rate by `1 - loss`. It ignores that a checkpoint and its report rarely both
  arrive within `ltp.max_retries`, and the cancelled bundles take the same route again.
- **Expected failure:** `test_link_on_which_no_block_completes_is_avoided` in `tests/protocol/test_extreme_plans.py`.
