# Reservations left a short pass idle, and bundles became late

- **Symptom:** A lander has passes of 30 minutes at a round trip of 8, and 1% loss. After a gap, a pass could carry six waiting images of 1.5 MB.
  Reservations put two on it, and held the others for passes after their deadlines. `whatif` therefore ranked a plan with that pass below the plan without it.
- **Cause:** A path met a deadline only if its repairs did too, with a probability of 99%. Only the first two images of a pass have time for those.
  The others took a path that was certain to be late, and displaced later images in turn.
- **Fix:** If a path is still late, one more round lets it take a path on which only the first transmission is on time. It must have a path with time for
  repairs too, which is not reserved. The round is kept only if it reserves the same submissions and fewer are late.
- **Comparison:** The 611 of 1,500 random lander plans that had a late reservation, one replay each. `routing.planner=none` has 3 late images in the example.

  | | Example: late, of 24 | Plans with every byte (lost against the first row) | Plans on time | Late submissions |
  |---|---|---|---|---|
  | Before | 11 | 597 | 76 | 3,650 |
  | That round (chosen) | 3 | 599 (3) | 129 | 2,797 |
  | Only if a path with repairs remains after the failure | 7 | 596 (4) | 118 | 2,939 |
  | Late binding for each late reservation | 2 | 590 (18) | 203 | 1,764 |
  | The same, if a later path can be reserved too | 3 | 597 (2) | 127 | 2,972 |

  On 1,200 new plans, those with every byte rose from 1,106 to 1,110 (6 gained, 2 lost), and those on time from 431 to 491. On 440 feasible plans with
  random deadlines, delivery was equal. Plans without deadlines have no late path, and do not change.
- **Open:** Late binding still meets more deadlines, and [loses more data](reserved-path-is-late.md).
- **Test:** `tests/solvers/test_idle_reserved_pass.py`.
