# One planning rule

**Problem.** `balanced` had three planners: reservations, a minimum-cost flow and the path program. A list of conditions chose among
them, and ordinary Mars plans met none: files of over eight fragments, a product list, or under ten submissions per flow each disabled one.
Four rovers that overload a slow orbiter lost 1.1 of 5 GB once 3 MB of telemetry raised the submission count above 2,000.

**Method.** *Relay plans* have 2 to 6 rovers, 3 to 5 orbiters and 0.8 to 1.3 times the load that fits; a third each have packets, files and
a list. A figure is the share of an independent bound, from one in-process replay with virtual payloads. A small change of the quotas moves
a single plan by up to 5 points, so differences of under a point in a mean of ten are noise. Times are CPU seconds on a loaded machine.

## The rule

Nothing if the cheapest routes provably fit; otherwise reservations if they fit; otherwise the path program if the plan is contended.
Demands are merged by origin, deadline vertex and priority, so a list, a periodic flow and one flow per product give nearly the same program.
The minimum-cost flow and the approximation of backlogs by bursts are deleted.

## Each change by itself

| Change | Plans | Before | After | Kept |
|---|---|---|---|---|
| The rule, with lists and `transit` in the program | Relay seeds 0 to 11, no outages: mean (worst) | 93.4% (81.3) | 96.7% (88.3) | Yes |
| | Seeds 0 to 23 of `congested_plans.py` | 98.55% | 98.49% | |
| A shared window needs two sources to count as contended | One source, two lifetimes, a contact filled to its end | 92.5% | 100% | Yes |
| Quotas keyed by all remaining windows, not by the last, which is often a ground link | 16 relay plans | 92.5% | 92.6% | Yes, unproven |
| The solver stops at a gap of 0.5% instead of 0.05% | 9 relay plans: share; set-up | 94.0%; 1.7 s | 94.1%; 0.7 s | At 0.2% |
| **Spare volume is divided among the sender's suppliers** | 24 variants of the rovers: all delivered | 6 | 22 | Yes |
| | 13 relay plans | 93.7% | 93.4% | |
| Samples that expire at a relay override the test of twice the load | The worst variant; all delivered of 40 | 81.7% | 100%; 40 | Yes |
| No quotas for an excess below the largest submission | 1,500 small feasible plans that lose data only with quotas | 2 | 0 | Yes |
| A store counts only above four samples | Contention of a week of 1,000 uncongested nodes | 0.20 | 0.08 | Yes |

The gap of 0.2% is a compromise, and one figure depends on it by chance: two opposing flows over small relays deliver 4,514, 4,558 and 4,493
bundles at gaps of 0.05%, 0.2% and 0.5%, and 4,543 without quotas.

Each rover saw the whole spare volume of a downlink, and offered it its backlog on every pass. The slow orbiter received 2.6 GB for quotas
of 1.7 GB. Zeroing the spare volume of any window that is ever full did about as well as the division (21 of 24).

**Wrong guess:** that a plan needs no quotas if twice its traffic fits. Ample capacity on a later route does not stop all sources from taking the
earliest. The test stays for the other plans, since quotas raised the median bulk latency of an uncongested `crossing` plan by 16% and gained nothing.
A full solve at twice the load took 13 s there, so it gets 128 rounds; the bounds of seven contended plans fell within 80.
It has not converged by then on `crossing` with four times the load and halved stores. That plan gets no quotas, which would deliver 44% instead of 47%.

## What did not help

| Change | Points without outages; with them |
|---|---|
| Plan without the last round trips of a lossy track, whose blocks are resent to another station | 0.0; 0.0 |
| Plan with 90% of the storage | -0.7; +0.2 |
| A fifth of the value per priority | -0.2; +0.7 |
| Six times the cost of latency | -0.4; +0.5 |
| A deadline margin of an hour instead of 30 s | -0.7; +0.4 |
| No storage shares for the forecast | +0.3; +1.0, but opposing flows need them |

## Coarsening

| Vertices per window | 12 | 4 | 1 | 0.25 | No planner |
|---|---|---|---|---|---|
| Six relay plans without outages | 95.2% | 95.1% | 94.8% | 93.8% | 88.5% |
| Set-up, s | 4.2 | 1.9 | 0.7 | 0.3 | 0.1 |

The graph therefore never has less than one vertex per four windows, and no window count disables it. A relay plan of 43,000 windows
takes 9 s. As that time is proportional to the windows, so is the least contention above 40,000 of them. At 1,000 nodes and twice the
load, weeks of `multihomed`, `mars-relay` and `constellation` stay below it, so quotas at that size are unmeasured. The estimate adds
0.1 to 1.8 s to a set-up of 1 to 3 s there, and 0.04 s to Halcyon's.

## HiGHS

`experiments/highs_path_flow.py` generates columns with the same kernel, and solves each restricted program by the primal simplex method from the previous basis.

| Plan | Rovers | Relay seed 4 | 7 | 8 | 0 |
|---|---|---|---|---|---|
| HiGHS, s | 0.50 | 0.27 | 5.2 | 15.5 | A gap of 20% after 30 |
| `PathFlowSolver`, s | 0.07 | 0.15 | 0.52 | 0.38 | 0.77 |

HiGHS ends at the exact optimum, and the other within 0.2% of it, which replays cannot tell apart. The hand-written solver stays.

## New seeds

| Plans | Before | After | Target |
|---|---|---|---|
| Relay seeds 1000 to 1035 without outages: mean (worst) | 90.6% (66.6) | 95.2% (78.6) | 97% (90) |
| With outages | 84.9% (62.5) | 89.0% (68.0) | 92% (80) |
| `compare_routing.py`, seeds 3000 to 3119 | 97.49% | 97.49% | |
| 300 plans with one to four sources and small relays, half with outages | 70.5% | 70.7% | |
| CCSDS Mars, share of the offered bytes | 93.0% | 93.5% | |

**Both targets are missed.** In the two worst plans, 10 and 11 points reach the destination as fragments of products that never complete.
The program treats a product as divisible, and nodes send the earliest expiry first, so each overloaded pass ends within a product. The remedy [belongs in the nodes](whole-products.md).

Of the 300 plans, 15 gain over 5 points and 5 lose that much. In the worst (76% to 38%), a single source sends 18 MB to a relay whose quota is 2.7 MB.
The first guess was that a quota books only its first hop; the cause was [a late quota](bugs/late-quota-overfills-relay.md), and its fix gives 86%. Another (98% to 62%) has lost passes,
and now gets reservations instead of quotas. `routing.planner` lets `tune` and `report` try the other choice.
