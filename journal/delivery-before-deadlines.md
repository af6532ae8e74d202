# Delivery before deadlines

**Problem.** [Deadlines](deadlines.md), [product selection](whole-products.md) and [derived sizes](transfer-sizes.md) had been judged by their mean on one
generator. Six small plans that 0.4.0 delivers completely lost 42% to 100% of a flow. Each mechanism took a local estimate for a proof.

**Method.** [The differential test](../verification/differential) replays random plans with and without each mechanism, and under 0.4.0. Seeds 0 to 499 were used
for development; *better* and *worse* count the plans that change by over one point. *Contended* plans are the relay plans of [one planning rule](one-planner.md), as a share
of their bound. *Weeks* are 40 of [deadline_weeks.py](experiments/deadline_weeks.py).

## Deadlines

A node cannot bound what postponing a bundle costs: it knows neither later submissions nor other nodes' load on its relays.

| Option | Result |
|---|---|
| Compare a class's waiting bytes with its fallback's volume | Rejected on paper: it misses bundles that are created later, and other sources |
| Replay the plan with and without deadlines, and keep the better | Rejected on paper: it doubles each run and trial, and loss makes the choice random |
| A linear program with deadline traffic first | Rejected on paper: it assumes that nodes cooperate, which is the first fault |
| Forward samples of the forecast with 25% of margin, and suspend the deadlines that overlap endangered ones (chosen) | Both cases deliver every byte. It is an estimate with margins, not a proof. |
| Disjoint periods, each with a sample that uses over 80% of its slack (chosen later) | Deadlines act [at light load](bugs/deadline-ignored-at-light-load.md) and [between peaks](bugs/deadlines-ignored-between-peaks.md). The other figures here precede it. |
| Classes with deadlines keep to quotas and spare capacity (chosen) | 1 better, 0 worse; 0.1% more are late |
| Without quotas, endangered bulk suspends a normal flow with several paths (chosen) | Of 96 plans with both, one more completes; 0.5% more are late |
| Samples that outlive the plan endanger no flow to their destination | Of 209 plans without lifetimes, 9 instead of 4 lose to no deadlines; 23% fewer are late. Rejected. |
| No suspension under a complete schedule | One plan strands 43 of 1,200 bundles at a relay. Rejected, although the weeks with reservations have 14 more late products. |
| A reserved path never omits its time for repairs | One plan completes, but the weeks have 403 late products instead of 319, and one more loses data. Rejected. |

**Wrong guesses.** That a flow uses only the hops of its samples: sources also take safer timely routes. That a bundle which expires before every endangered one is harmless:
it is only on a single path, and only if its own flow fits. That a suspended deadline has no effect: ranges were still split by submission, which changed three traced plans.

**Cost.** The weeks have 328 late products instead of 237, and two deliver a point less. Three nearly full ones without lifetimes account for about 64 of the difference.
On an overloaded plan, deadlines no longer act within the overloaded priority. Only plans with deadlines take the samples: 0.15 CPU s on Halcyon, 1 s on `stress`, 2.7 s on
two days of `imaging`, and 10 s on 100 days of `campaign`, in proportion to the windows that carry data.

## Product selection

| Each change by itself | Better, worse | Contended seeds 0 to 11, without; with outages | Kept |
|---|---|---|---|
| 0.5.0 | | 98.26; 94.70 | |
| By policy; only the bound starts it; release what displaces nothing; local overload | | 98.17; 94.63 | Yes |
| No margin on loss-free hops | 2, 2 | 98.16; 94.61 | Yes |
| Bulk ignores the load of higher priorities | 2, 0 | 98.16; 94.56 | Yes |
| Selected products need only their bound, without margins | 5, 17 | 98.06; 94.47 | No |
| A held product that cannot complete is released if nothing else waits | 3, 29 | 98.10; 94.55 | No |
| Hold the newest of equal products if margins do not matter | 0, 3 | 98.13; 94.60 | No |
| A product's share counts from its first waiting offset, as later fragments may still arrive | 7, 12 of 260 new plans | | No |

## Derived sizes

A limit of 16 s per bundle halved the bundles of `imaging`, and six hours of it took 15.4 CPU s instead of 10.2. With a minute, its sizes are those of 0.5.0, and one run took 10.9 s.

## Other rules

| Change | Better, worse | Kept |
|---|---|---|
| A copy precedes other blocks from ln 2 expected losses, its break-even, instead of 0.5 | 2, 0 | Yes |
| No such copy | 5, 26 | No |
| Repairs keep their block's rank | 4, 7 | No |
| Quotas also for a single source, as in 0.4.0 | 24, 29 | No |
| No quotas under link policies | 3, 1 | No: one policy would remove them from any contended plan |
| The detour around small contacts of 0.4.0 | 4, 6. Of 2,401 product plans, 7 more complete and 9 no longer do | No |

## New seeds

| Contended seeds 7000 to 7023: mean (worst) | 0.5.0 | After |
|---|---|---|
| Without outages | 97.7% (87.3) | 97.7% (88.6) |
| With outages | 94.0% (82.6) | 94.0% (82.6) |

Differential seeds 10,000 to 11,999, of which 661 deliver every byte. These figures precede the last refinements of the suspension, and the minute per bundle.

| Against | The default is over 1% better | Over 1% worse | Of those, the other delivers all |
|---|---|---|---|
| No deadlines | 27 | 17 | 1, since fixed |
| No product selection | 322 | 39 | 0 |
| No derived sizes | 16 | 12 | 0 |
| None of the three | 333 | 49 | 1, the same |
| 0.4.0 | 519 | 87 | 5 |

The first column omits the plans of which the default delivers 99%, as those were not compared. **121 plans lost to some configuration, so the goal of none is missed.**
Only those were replayed after the refinements, and 112 remain. [Their traces](bugs/open-heuristics-lose-some-plans.md) name what remains.
