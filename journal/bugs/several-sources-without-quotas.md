# Several sources that overload small relays got no quotas

- **Found by:** a comparison of 300 random plans with small relays with 0.3.0.
- **Symptom:** Three fault-free plans fell from 78% to 50%, from 62% to 42% and from 81% to 67%.
- **Cause:** A flow that fills a store and drops traffic [gives no quotas](overloaded-quotas.md), and since 4005af5 nothing replaced it
  under 500 submissions. In the first plan, a relay then sent 52 bundles through another source toward a relay that a third had filled.
- **Fix:** The exception of 4005af5 applies only to a single source, as in [the plans that it was for](reservations-replace-feasible-quotas.md).
- **Failed attempts:**
  - No exception at all: of 500 plans with lost passes, three lost 7 to 20 points.
  - Keeping the flow's quotas, as 0.3.0 did: of 600 plans with small relays, loss and outages, 64 delivered less and 41 more.
- **Cost:** Of the 300 plans, 12 deliver more and none less. Three remain below 0.3.0, by 0.5, 2 and 4 points. Of the 221 among the 600 that have
  two sources, two gain over 5 points, and one, with an outage, loses 9.
- **Test:** `test_few_submissions_of_several_sources_that_overload_small_relays_get_quotas`.
