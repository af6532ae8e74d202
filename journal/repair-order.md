# The order of repairs, and what else binds on contended plans

**Problem.** After [whole products](whole-products.md), the worst relay plans still wasted 3 to 9 points on products whose fragments had all been sent once.
Their sessions showed repairs of one segment that waited through a whole 50-minute pass, and left a day later. A repair kept the key of its block, which
counted on another station's track, while each new block of the backlog had the end of this pass.

**Method.** Shares of the independent bound on the worst relay plans of seeds 3000 to 3035, six without outages and eight with; a mean moves by about 0.3 by chance.
*Product plans* are those of [product_plans.py](../tests/support/product_plans.py); a third of them are overloaded.

## Each change by itself

| Change | Points without outages; with them | Kept |
|---|---|---|
| Small repairs precede all blocks of their priority | +0.5; +1.3 | No: 400 blocks' repairs took a slow pass in which 50 bundles expired |
| A repair ranks three round trips before its link's last timely pass ends | Only measured with the others | Yes |
| Second copies of checkpoints and repairs near that end | +0.2; +0.2 | No |
| The selection's overload test counts its margins, at every plan of a class | +0.3; +0.5 | On overloaded plans: 4 of 73 feasible ones lost data |
| A quota must leave a round trip per lossy later hop | +0.4; +0.3 | The same: 2 of 73 |
| The selection leaves a round trip before each expiry | -0.1; 0.0 | No |
| No [excess over a quota](bugs/quota-excess-loses-product.md) | +0.4; -0.9 | If the forecast fits |
| A quota starts when its relay was last full (plans with small stores) | +0.2; +0.3 | No |
| It starts with its window if the relay is ever full (the same) | +0.7; -0.1 | No: tests of small stores fail |
| No idle airtime toward a relay that will be full (one such plan) | 0.0; 0.0 | No |

Expedited repairs keep their key. With the new one, a test of a full store delivered 427 bundles instead of 572, which was not explained; seven other seeds of it changed by at most 9.

Reservations now try a schedule of all submissions with several windows per hop. That completes 11 more of 1,000 product plans, and loses none.
It replaces the round without the airtime margin. Dropping partial reservations that favor a minority stays: without it, 4 of 96 affected plans complete
that did not and 4 others no longer do, and a small product displaces a large one from an overloaded pass.

## Ablation

Each rule was switched off on 250 product plans, 190 feasible plans and 13 of `congested_plans.py`. The feasible plans never changed.

| Off | Product plans better, worse; congested plans | Decision |
|---|---|---|
| Detours around a contact that carries under twice a submission | 5, 3; equal. Of 3,000 new plans, about 20 more complete and 9 no longer do | Deleted |
| The carry of a quota's rounding within a plan | 2, 2; equal | Deleted |
| Eviction | Equal | Kept: opposing files deadlock otherwise |
| The first timely quota; pacing; the times of full stores | Equal | Kept: each has tests that lose data otherwise |
| Forecast shares, firm shares, a starved neighbor, half of a relay, returning, the limit on second copies | Equal | Kept, [as before](whole-products.md#ablation) |
| Offers to idle links | 1, 0; +0.4 points | Kept, as before |
| Deadlines count against quotas | Equal | Kept for [its own plans](deadlines.md) |
| Deferred searches | Equal | Kept: they are for speed |
| Fallbacks in the order on a link; held products stay held | 3, 6; 0, 3 | Kept |
| The estimate of stranded samples; the division of spare volume | 0, 9; -0.5 points | Kept |

Deleting the two rules changes the number of searches in six hours of 1,000 nodes of `mars-relay` and `multihomed` by at most 0.12%.
**The goal of less code than in 0.4.0 is still missed,** by 3,100 lines. The rules without effect on these suites have a few hundred.

## New seeds

| | Before | After | Target |
|---|---|---|---|
| Relay seeds 4000 to 4035 without outages: mean (worst) | 96.4% (75.5) | 96.9% (83.5) | 97% (90) |
| With outages | 91.9% (63.6) | 92.3% (70.2) | 92% (80) |
| Product plans 20,000 to 22,999 with every byte | 1,950 | 2,024: 85 gained, 11 lost | |
| 600 small and 100 wide feasible plans | All | All | |
| Late products of the two-rover plan, seeds 0 to 39 (not new) | 100 | 95 | 78 |

Of the 11, nine are due to the deleted detour, and two to the missing excess. **Only the mean with outages meets its target.** What binds:

- The program's optimum without the last round trips is 93% of the bound on two of the worst plans with 2% loss. A block then needs about three rounds, for which the bound allows no time.
- On plans with small stores, a fifth of the quota bytes leave in an earlier pass, and can take the storage of another rover's quota. Forbidding that gains up to 2 points, and loses as much after an outage.
- A relay that has lost a track keeps receiving its quotas, and a late product had one copy on a pass that was lost silently.

## A cost on plans with deadlines

An independent generator drew 64 Mars weeks of ten nodes and 168 products, with deadlines of 17 to 36 h, no lifetimes, 0.5% loss and 6% damaged passes.
Over two or four seeds each, 12.5 products were late, against 10.5 at 224d6545 (standard error of the difference: 0.6), and 1.09 undelivered against 0.90 (0.11).
The three worst plans that were bisected change at 36cd816c, which has two parts:

| Part | Plans | Late products before; after; with that part undone |
|---|---|---|
| The schedule of all submissions replaces quotas or no planner, although some of its paths are late | 11 | 6.4; 14.1; 7.3 |
| No excess over a quota if the forecast fits | 24 of 41 | 11.9; 13.4; 11.6 |

Neither was undone, because each prevents a loss. Refusing a schedule with late paths loses data on 10 of the 44 affected product plans of seeds 20,000 to 21,999.
Refusing it only if no flow has a lifetime does so on 12 of 260 once their lifetimes are deadlines, because the plan's end binds; it then misses 12% fewer bytes.
A choice between both planners needs a replay, as `tune` and `report` make. [Timely schedules](timely-schedules.md) later removed the cost of the first part.
