# Schedules that meet deadlines

**Problem.** On loaded Mars weeks, [reservations made more products late](repair-order.md#a-cost-on-plans-with-deadlines) than no planner did.
Without faults, a replay had within three late products of the number that its schedule predicted, so the schedule was at fault, not its execution.
A late product kept its rank, and made the following ones late. The airtime margin withheld a fifth of each pass. And a product took any whole window
before its deadline, where parts of earlier ones would do.

**Method.** *Weeks* are those of [deadline_weeks.py](experiments/deadline_weeks.py): 168 products, deadlines of 17 to 36 h, 0.5% loss and 6% damaged passes.
*Product plans* are those of [product_plans.py](../tests/support/product_plans.py). Each figure is from one replay per plan.

## Design

One search takes a *strategy*: margins, an airtime factor and an order. Submissions that did not fit go first in its next round. Strategies for delivery come first.
If their schedule is complete and has late paths, one more puts each submission on its earliest path, without the airtime margin, and defers the late ones behind
the others of their priority. It is kept if it is complete too, and halves the late paths. It replaces three rounds that each dropped one margin.

## Each change by itself

| Late paths in the schedules of weeks 4, 15, 18 and 30 | | | | |
|---|---|---|---|---|
| Earliest paths, with all margins | 39 | 86 | 57 | 58 |
| Only deferral | 24 | 19 | 16 | 39 |
| Only no airtime margin (2%) | 27 | 14 | 53 | 49 |
| Only no time for repairs | 29 | 8 | 57 | 32 |
| All three | 2 | 0 | 11 | 3 |

Deferral with the margin left up to seven of their products without a path.

| Weeks 0 to 63, replayed | Late products | Plans with every byte |
|---|---|---|
| Before | 11.8 | 58 |
| `routing.planner=none` | 8.2 | 55 |
| Deferral, with one window per hop where that is timely | 6.8 | 57 |
| With earliest paths | 6.5 | 57 |
| The same with an airtime margin of 5% | 7.2 | 58 |
| The same, always with time for repairs | 8.2 | 57 |
| Deferral behind lower priorities too | 6.5 | 57 |
| Only if it halves the late paths, with the rounds below (chosen) | 6.6 | 57 |

Without the last condition, 2 of 300 wide feasible plans with random deadlines lost data, and their late submissions did not fall.
A submission omits the time for repairs only if its late path has a margin before the expiry; product plan 22400 lost one otherwise.

## Complete schedules

The schedule with several windows per hop had one round. Rounds with margins of 25% and 10%, in order of expiry, complete 40 more of product plans 20,000 to 22,999, and lose none.

| Rejected | Result |
|---|---|
| Rounds without any margin | 18 more of those plans complete. But 4 of 256 weeks then lose data under faults that quotas or no planner deliver, and 2 gain. |
| A path without time for repairs, if a submission has no other | Of the first 2,000 plans, 27 more complete and 8 no longer do. Four more weeks lose data. |
| The same, only if it has none on an idle network | 13 more, 5 fewer |
| Quotas for every plan without a schedule | Of 1,012 such plans, 28 more and 32 fewer |
| Reserve a submission in four parts | About 7% of the failing plans get a complete schedule; not replayed |
| A deferred path may not arrive later than before, or than 80% of its lifetime | Saves a product of week 37, but week 18 has 53 late instead of 13 |
| A path without repair time must have a repair on its own links | Week 27 has 31 late instead of 13: nodes resend to another station |

**Wrong guess.** That the [remaining losses](bugs/full-plans-without-a-schedule.md) need a product to be divided among relays. Most lack only the time for repairs.

## After a fault

A bundle that has left its path is sent after the reserved ones, and a full schedule leaves it little airtime. On 22 of the worst weeks, no rule in the nodes was better on all counts:

| | Late | Undelivered | Plans with every byte |
|---|---|---|---|
| No change (chosen) | 14.6 | 0.82 | 18 |
| The bundle keeps the rank of its reservation | 15.6 | 0.50 | 19 |
| After an outage, all bundles bind late while any such bundle waits | 14.1 | 0.32 | 18 |
| They do so for the rest of the run | 13.8 | 0.68 | 17 |

With nine more weeks, a form of the third row had 0.81 undelivered against 0.94, and lost data on two plans that deliver now.

In the two-rover plan, a 2% chance of losing each pass makes 31 products late per 20 seeds on the reserved paths, and 23 on the best paths with unlimited rates.
Preferring a first relay with a timely fallback gives 30: of one group of eight products, only three could move to it. It was not kept.

On six overloaded relay plans, the quota program was given lifetimes that are shorter by the expected repair rounds. That changed the share of the bound by -0.4 points,
and by +0.4 if the nodes keep that margin too. It was not kept.

## New seeds

| | Before | `none` | After | Target |
|---|---|---|---|---|
| Weeks 1000 to 1063: late products | 8.7 | 6.4 | 4.7 | |
| Their plans with every byte | 57 | 58 | 59 | |
| Product plans 30,000 to 31,999 with every byte | 1,315 | | 1,358: 44 gained, 1 lost | |
| Relay seeds 5000 to 5035 without outages: mean (worst) | | | 96.2% (80.2) | 97% (90) |
| With outages | | | 91.6% (74.6) | 92% (80) |
| Late products of the two-rover plan, seeds 0 to 39 (not new) | 95 | | 95 | 78 |

Weeks 0 to 255 were used for development. They have 6.1 late products instead of 10.5, and 224 plans with every byte instead of 225.
**The relay and two-rover targets are missed.** Only two of the relay plans get reservations, so their figures describe the unchanged quotas.
Planning takes up to 0.9 s longer on a relay plan of under 2,000 submissions that nearly fits, and 0.5 s less on the two-rover plan. Larger plans are not affected.
