# `check` understated the load that fits

- **Cases:** `answers2-check-understates-load`.
- **Found by:** an independent tester of 8b85335, answers part.
- **Symptom:** A link was said to saturate at 44.8 times the traffic, but `run --load 250` delivered
  everything. 0.3.0 did the same for a small store at the source.
- **Cause:** The solvers multiply each submission's size, whereas `--load` shortens the interval.
  Since 3ea0a05, one enlarged submission also had to fit its own lifetime.
- **Fix:** The bound is computed again for the traffic of `--load`, just above the multiple. If that
  fits, the multiple is searched downward from 256 with that traffic.
- **Failed attempts:** Without a check of the deliverable share, added submissions that had no route
  counted as fitting.
- **Cost:** If periodic flows fit, `check` and `report` compute the bound twice, and up to six
  times if the multiple changes.
- **Test:** `test_stated_multiple_shortens_intervals_as_the_load_option_does`,
  `test_stated_multiple_ignores_added_submissions_without_a_route`.
