# Reservations lost a submission of a flow that just fits one link

- **Found by:** the reduction of [fragments of incomplete products](fragments-of-incomplete-products.md).
- **Symptom:** Ten files of 1 MB, one every 80 s with a lifetime of 300 s, cross one loss-free link that carries one in 101 s. Nine arrived.
  With `routing.planner=none` or `quotas`, all do, the last with 7 s to spare.
- **Cause:** With the airtime factor of 1.25, a file takes 127 s, so the fifth and the eighth had no path. Up to three submissions may
  stay unreserved. The reserved sixth and ninth were sent before those two, and the eighth expired.
- **Wrong guess:** That [one planning rule](../one-planner.md) introduced it. 0.4.0 computes the same reservations, and also delivers nine.
- **Fix:** If a submission remains unreserved, one more round runs with a factor of 1. It replaces the result only if it reserves every submission.
  The margin stays for all other plans, since [removing it costs deliveries](../reservations.md).

  | Random plans, on seeds not used before | Other reservations | Deliver more | Deliver less |
  |---|---|---|---|
  | 600 with one link, 0 to 5% loss and lifetimes of 1 to 1.4 times the minimum | 251 | 105 | 0 |
  | 1,000 with one to three relays and nearly full passes, without outages | 270 | 9 | 1, by one submission of 13 |
  | `feasible_plans.py`, 4,000 small plans from seed 700,000 | 0 | 0 | 0 |
  | 1,500 wide plans from that seed | 1 | 0 | 0 |

- **Limit:** A plan that this round cannot reserve completely keeps its partial reservations, which still precede the unreserved submissions.
- **Not the cause of** [the loss of normal bundles after a lost pass](cancelled-blocks-wait-for-full-relay.md): that plan gets quotas and no reservations.
- **Test:** `test_flow_that_just_fits_its_link_is_delivered[auto]`.
