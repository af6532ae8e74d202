# `check` overstated the load that fits

- **Cases:** `replay-known-k19-bound-ignores-storage`.
- **Found by:** random plans (journal/bottleneck.md); reproduced by an independent test of 8896c97,
  replay part.
- **Symptom:** A link was named at 47.5 times the traffic, where stores saturate at 1.45 times.
- **Cause:** The linear program was solved only at load 1. If that fitted, the multiple came from
  the flow bound, which applies only each destination's last expiry.
- **Fix:** Newton's method on the program's prices, each of which proves a limit whether or not it
  has converged. Small flows are also solved alone, because the solver's tolerance hides them. On
  100 random plans, the multiple disagreed by over 5% with that of the scaled traffic in 33 before,
  and in 4 now: two are at the cap of 256, and two below 0.02.
- **Failed attempts:** Starting 3% below the previous limit left one plan 15% too high, because
  prices converge slowly at a load that almost fits.
- **Cost:** `check` and `report` take up to twice as long on small plans.
- **Large plans:** Those of over 1,000 flows, or over 3,000 merged contacts times destinations, have
  no linear program, and were told 256 where 1.25 fit. `lower_by_lifetimes` bounds them with two
  maximum flows per class of lifetimes, which takes Halcyon's `check` from 3.0 to 4.5 s of CPU time.
  The line now calls the multiple an upper bound, and no longer says that nothing saturates.
- **Test:** `test_max_load_counts_each_lifetime_although_the_forecast_fits`,
  `test_max_load_agrees_with_the_bounds_of_scaled_traffic`,
  `test_bound_of_large_plans_is_at_least_the_best_schedule`.
