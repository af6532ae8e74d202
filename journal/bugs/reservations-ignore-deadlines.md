# Reservations made products late in the two-rover plan (partly open)

- **Found by:** the plan's own seed had 16 late products, and 2 in 0.4.0.
- **That difference is the sample.** In 0.4.0 the seed loses only the uplink of one MRO track, and now both directions. On the
  same actual contacts, 0.4.0 has 10 late products and the present nodes 16. On 0.4.0's contacts it is 2 against 1. All 16 are at MRO hours before
  the track fails silently, and its next track follows their deadlines. Timely routes through other orbiters existed, but no node could know
  that it needed them. For that reason the extension that cured 0.4.0's two products cures none of these.
- **Symptom on other seeds:** one product was late in about a third of the samples, with no outage on its path. The plan gets reservations because
  the cheapest route of one bulk product does not fit, and `routing.planner=none` had no such product.

| Cause | Fix | Its own gain in this plan |
|---|---|---|
| A reserved block had its expiry as its last useful arrival, so it was not repeated for a deadline. Sources looked the deadline up only after binding | It has its deadline, if its reserved airtime precedes that | None in 12 seeds: bulk leaves no idle airtime at the start of a track |
| A report counted as prompt only within the window, which ends at each rate change. The whole neighbor was then excluded, and six products waited 4.6 h for a route without a fallback | The report has until the end of the pass | None in those 12 seeds. Those six were late in seed 4 |
| With the airtime margin, a pass took six of eight products. The others got a route on which a repair is late | The margin is dropped if the same submissions fit, and fewer are late | Most of the gain below |

Late products on the same actual contacts. The fixes were found on seeds 0 to 24.

| | Seeds 0 to 19 | Seeds 20 to 39 |
|---|---|---|
| 0.4.0 | 71 | 86 |
| Before (28627833) | 69 | 57 |
| The same with `routing.planner=none` | 48 | 47 |
| With the fixes | 53 | 47 |

**Half of 0.4.0's is still missed:** 64%. Each of the remaining 100 follows a silently lost pass: 64 a downlink track after the
orbiter took custody, and 36 a rover's pass. An independent earliest-arrival search over the actual contacts finds no timely route for 16 of them.
A dynamic program over the planned passes gives the best policy with one copy 23 expected late products per 20 seeds. That is optimistic: it has unlimited rates,
no segment loss and no shortened passes, and it learns of a lost pass at once. For both groups of the own seed its risk is 2%, as on the chosen route.
The sum depends on few events, as one lost track costs 8 or 16 products.

On 110 feasible plans with reservations and random deadlines, late submissions went from 231 to 226, with no plan worse, and the same one plan lost data.
Twenty without deadlines kept their digests.

- **Later fix:** A bundle that had left its reserved path was sent after reserved ones with later deadlines. In its last timely pass it now precedes those that outlive the next route.
  Seed 2 has 11 late products instead of 16. Ranking it among the queued bundles failed, because the reserved ones arrived after it.
- **No fault:** Checkpoint timeouts are recorded six hours after their blocks on a lost track. The first is on time, one [probe](../../docs/internals/transfers.md#probes) follows per round trip,
  and the other 522 are recorded when they are resent, in the last round trip.
- **Not built:** A second copy on another route, which is the only protection against a lost last track.
- **Test:** `tests/solvers/test_reserved_deadlines.py`.
