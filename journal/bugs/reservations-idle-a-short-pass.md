# Reservations leave a short pass idle, and bundles become late

Open. A lander has passes of 30 minutes at a round trip of 8, and 1% loss. After a gap, a pass could carry six
waiting images of 1.5 MB. Reservations put one or two on it, and hold the others for passes after their deadlines.

| `routing.planner` | Late, of 24 |
|---|---|
| `auto`, which reserves | 11 |
| `none` | 3 |
| `quotas` | 0 |
| `auto`, without the reservations that arrive after their due time | 2 |

`whatif` therefore ranked a plan with that pass below the plan without it. The last row is a candidate fix. It is
not applied, because it is untested on the feasible plans that need their reservations to deliver at all.

Test: `tests/solvers/test_idle_reserved_pass.py`, an expected failure.
