# A reserved path missed a deadline that the cheapest route meets (partly open)

- **Found by:** comparing random two-day Mars plans that have product lists with 0.4.0, which reserved nothing for them.
- **Symptom:** A 2 kB expedited bundle waited 7.5 h longer than on an idle route, and was late. On 90 plans with reservations, 2,710 submissions were late, against 2,530 in 0.4.0.
- **Cause:** A submission took the strictest margins that had a path within its lifetime. Those exclude tracks shorter than the round trip. No margins allow a product to span passes.
- **Fix:** It takes the strictest margins whose path meets its deadline. If a path is still late and the cheapest routes fit with several windows per hop, nothing is reserved.
- **Comparison:** Set 1 has 126 plans with random deadlines, many of them impossible. Set 2 has 48 plans without loss or faults whose deadlines are 0.4.0's latencies
  plus 15% and 15 min, which favors 0.4.0. The rows below the fixes add one change to the first fix. All were chosen on these plans.

  | | Set 1: plans with every byte | Late submissions | Set 2: plans with every byte | Plans on time | Late submissions |
  |---|---|---|---|---|---|
  | 0.4.0 | 95 | 3,418 | 48 | 48 | 0 |
  | `routing.planner=none` | 88 | 2,885 | 46 | 31 | 43 |
  | The first fix | 104 | 2,992 | 47 | 16 | 133 |
  | Both fixes (chosen) | 104 | 2,992 | 47 | 18 | 130 |
  | A path may span passes for a deadline | 103 | 2,991 | 47 | 16 | 125 |
  | Late binding for each submission whose path is late | 98 | 2,796 | 45 | 26 | 38 |
  | The same, if a quarter of its lifetime remains after that path | 101 | 2,820 | 46 | 24 | 49 |

  Further rounds in which late submissions go first gained no plan. No reservations at all if one path is late delivered every byte of fewer plans than 0.4.0.
- **Third fix:** If a path is late, one more round lets a hop take several windows for a deadline. It is kept only if it reserves the same submissions and fewer are late.
  The two sets were not replayed; the row "A path may span passes" suggests that it removes few of the late submissions.
- **Later:** The exception for cheapest routes that fit with several windows is deleted. Of 1,000 product plans it cost one a product, and saved 3 of 661 late submissions.
- **Redesign:** [Timely paths are reserved before late ones](../timely-schedules.md), which replaces the third fix.
- **Open:** Single plans still have more late products than with `routing.planner=none`: 8 of 64 new weeks, against 29 that have fewer. So do product plans on average, whose
  expiries limit the deferral: 2.0 against 1.8, where `none` loses data on 45 more of 391. Partial schedules and quotas do not defer late submissions.
- **Test:** `tests/solvers/test_reserved_deadlines.py`, and an expected failure in `test_product_schedules.py`.
