# Whole products, and a track's last round trip

**Problem.** Overloaded relay plans delivered 95% of an independent bound, and 88% to 89% with outages ([one planning rule](one-planner.md)).
Ledgers of the worst showed two losses. Up to 20 points reached the destination as fragments of products that never completed. Up to 7 points of downlink
airtime went to a lossy track's last round trip, whose blocks no repair could follow: at 0.5% loss, 97% of the 1 MB bundles lack a segment.
The second loss causes much of the first, because the earliest expiry is sent last-minute.

**Method.** Shares of that bound, from one in-process replay each. A small change moves a single plan by 2 points, and a mean of six by about 0.5.
Seeds 1000 to 1035 were used for development, mostly the worst of them.

## Each change by itself

| Change | Plans | Points | Kept |
|---|---|---|---|
| Moore-Hodgson selection against the node's outbound windows | 6 without outages | +0.8 | Yes |
| It leaves time for repairs | The same | +1.8 | Yes |
| Quotas discount the last round trip, and plan an hour of margin | 6 without | +1.9 | The discount |
| Copies in idle airtime, and of a last repair | 6 without | About +1; one plan +7 | Yes |
| The first copy precedes other blocks at a pass's end | 12, half with outages | +1.2 | Yes |
| Further copies do too | The same | -0.2 | No |
| Idle copies where no report can return; urgent ones | The same | +0.3; -1.5 | The first |
| Hold the oldest instead of the newest product, with two round trips per later hop | 6 without | +0.9 | Yes |
| Eight round trips | 8 with outages | 0.0 | No |
| A product may exceed its quota | 6 without; with | 0.0; +1.0 | Yes |
| Only up to twice the quota | 4 | -1.1 | No |
| **A silent neighbor's quota no longer starts a bypass that spans passes** | 12 with | +1.6 | Yes |
| Drop that quota altogether | The same | -0.6 | No |
| Products take no unplanned airtime | 12 with | -0.2 | No |
| Quotas leave three round trips before each expiry | 12 with | +0.4 | No: a small relay behind a long link forwarded 116 bundles instead of over 250 |

The selection runs only for a class of fragments whose plan needs several routes or leaves bundles. It holds nothing unless an upper bound proves
an overload, so feasible plans keep their behavior. It is repeated per 1/32 of the backlog; 1/64 and 1/200 gained nothing.
In interpreted profiles, it takes 1.5% of a replay of the `products` workload and nothing of Halcyon's; the checks for copies take 0.2%. Compiled, with 1/64, on a loaded machine,
an overloaded relay plan took 4.9 to 6.4 CPU s instead of 4.0 to 4.8, `products` 1.9 to 2.3 instead of 1.7 to 1.9, and 60 nodes of `solar-system` 17 to 18 instead of 16 to 18.

**Wrong guesses.**

- That whole products were worth ten points by themselves. Selection alone gained under one, since the selected products died in the last round trip.
- That a product may exceed any allocation. A second copy then took reserved airtime, and two feasible plans lost data.
- That one overload test serves both priorities. Waiting bulk then started the selection among normal products, whose margins held one that fitted until it expired.
- That the open block is negligible. Without it in the bound, a held product seemed to fit again, and displaced the end of the selected one.
- That routing rates could take the segment loss of the smallest flow. Reports and clients' bundles are in no flow, so they [would be stranded](bugs/scaled-rates-strand-small-bundles.md).

## A copy and the rest of its product

The urgent copy could displace the last fragment of its own product, which was then certain to be lost. It now takes only idle airtime if the waiting
fragments of the block's last submission fit in the pass without it, but not with it. Only an urgent copy evaluates that.

| Product on a pass of 22.2 MB, at 0.1% loss | Delivered in 10 seeds, without copies | Always urgent | Now |
|---|---|---|---|
| 20.5 MB | 10 | 10 | 10 |
| 21.0 MB | 7 | 10 | 10 |
| 21.5 MB | 4 | 0 | 6 |
| 21.9 MB | 3 | 0 | 3 |

Of 287 random lossy product plans, half at twice the load, 45 deferred a copy: 6 delivered more and 5 less, 0.1 points more in the mean of all.
The relay plans were not replayed. Ranking every copy behind its block's key was rejected: without a fallback, many products share that key.

Of 4,200 other random product plans, 41 more completed after these and concurrent changes, net of ten that no longer did:

| Plans | Cause |
|---|---|
| 4 | One is fixed by the rule above. All four complete on some loss seeds only: 11 of 32 now, 6 before. |
| 3 | A product [exceeds its quota](bugs/quota-excess-loses-product.md) |
| 1 | That, and the discount of the last round trip: each loses the product by itself |
| 1 | Reservations are dropped where they favor a minority of a priority's bytes |
| 1 | Unknown. It completes on 4 of 8 loss seeds instead of all, and no rule above restores it. |

## Ablation

Each rule was switched off on 5 relay plans with outages, 16 of `congested_plans.py`, 140 feasible plans, 100 seeds of the fault simulation, 18 reported cases,
and a day of `crossing` (two shapes), `mars-relay` and Halcyon at twice the load. Only delivered bytes were compared. These plans have no large network with a failed node.
The last column is from the tests of the rule's own bug.

| Off | Suites | Decision |
|---|---|---|
| Waiting for a full neighbor instead of a longer detour | Equal. `crossing` with halved stores: +10%, -1%, -1%; a full hub: +3% | Deleted |
| Offers beyond half of a relay; the half itself | Equal; equal | Deleted. The half remains for a relay that others use: a second source loses most of its bundles otherwise |
| Detours around fragile contacts | Relay plans -1.1% | Kept |
| Forecast shares | Opposing flows -9% | Kept |
| Offers to idle links | Relay plans +0.4%; one fault seed -87% | Kept |
| Outage reports | Relay plans -0.1% | Kept, unproven |
| The bypass that spans passes | Relay plans +0.9%, which led to the fix above | Kept: oversized bundles are lost otherwise |
| Spanning routes; the limit on second copies; returning after an outage; firm shares; storage for a starved neighbor | Equal | Kept: each has a test in which data is lost otherwise |
| Loop damping; presumed failures | Equal | Kept: they bound the hops around a failed node, which these plans do not measure |

Deleting the wait doubled or tripled the CPU time of the `mars-relay` orbiters, which this table did not measure. Each class at a full neighbor booked another route,
displaced the others, and made them search again. Its last route is now left unbooked unless half of the remaining time is at stake. In plan hours 2 to 3.5, the most affected
orbiter takes 1.0 CPU s; it took 1.2 with the wait, and 3.5 if only the routes through the full neighbor itself were unbooked. On five `crossing` plans with halved
stores and three times the load, delivery changes by -1.8% to +4.4%.

Eviction was not switched off: opposing files deadlock without it. **The goal of less code than in 0.4.0 is missed.**

## New seeds

| Seeds 2000 to 2035: mean (worst) | Before | After | Target |
|---|---|---|---|
| Without outages | 94.8% (73.3) | 96.5% (83.9) | 97% (90) |
| With outages | 87.9% (62.4) | 91.1% (71.4) | 92% (80) |

**Both targets are missed;** [the order of repairs](repair-order.md) continues this. Six of these plans chose the two rows on further copies and on blocks without a report; before those, the figures were
96.4% (82.9) and 90.9% (69.7), with 43 of 72 runs over a point better and none a point worse.

The bound knows all outages, divides products, and repairs losses in no time. The program's own optimum, without the last round trips, is 91% to 94% of it on
three of the worst plans without outages, so 90% on each would need nearly perfect execution. What remains there:

- Products that the source splits among relays, of which one is overloaded or loses its track. No node learns that the other parts are useless.
- A relay that has lost a track keeps receiving its quotas while another has spare airtime. Only a full store tells its senders.
- Stores of a third of a day's traffic, which unconfirmed copies fill.
