# Late binding

**Problem.** `balanced` gave each bundle a route and bookings when it arrived. Each silence, full relay,
missed contact or more urgent bundle then routed the backlog again. Ten times the traffic cost up to
43 times the CPU time, and a restarted node raised `IndexError` when a queue changed while it was
being rerouted.

All comparisons are with 12d4a8f, in process, with virtual payloads. The machine had load averages of
30 to 70, so CPU times are good to about 40%. The plans:

| Name | Plans |
|---|---|
| Small, wide | Feasible plans of `verification/feasible_plans.py`: 576 small and 200 wide ones, from seed 0 |
| Congested | `benchmarks/congested_plans.py`, seeds 0 to 23; mean share of the offered bytes |
| Dead relay | Three 40-node suite plans whose busiest relay is silently down for six hours |

## Options

| Option | Verdict |
|---|---|
| Bind only the bundles that the next contacts can carry, with the old router | Rejected on paper: it keeps every old rule, and a contact can hold thousands of bundles |
| Plan all classes of a node at each change, in deadline order | Rejected on paper: a hub has 1,000 classes, and most changes affect one |
| A plan per class, with bookings that are ranked by priority and expiry (chosen) | |
| A class per previous hop | Rejected on paper: 70 children would make 70 competing classes. A bundle moves to a queue of its own only if its route would lead back. |
| A heap per class | No prefix sums. Sorted chunks of 512 ranges have them, and append in constant time. |

`cgr`, `sabr` and plugins use the same queues and links, with one permanent assignment per queue.

## Steps

| Step | Small | Wide, first 100 | Other |
|---|---|---|---|
| 12d4a8f | 569 | 78 | |
| First version that ended on every plan | 589 of 600 (12d4a8f: 593) | 79 | `crossing` delivered 98.2% |
| Capacity from a backward pass; relay storage from the bookings on its outbound window | 567 | 83 | |
| A later contact must carry twice the submission | 567 | 171 of 200 (12d4a8f: 153) | |
| A detour needs a quarter of the risk, not half; no rule for small relays | 571 | 176 of 200 | |

Wrong guesses:

- That a later hop's capacity follows the slowest hop before it. Data that waits at a relay leaves at the
  relay's rate, so plans ended in geometrically shrinking allocations.
- That splitting a submission over the earliest routes helps. Its latency is that of its last fragment, and
  one lost fragment loses all of it. Thin early routes only added risk.
- That a route is fragile or not. Where every route was, the first was kept, although it needed 13 times its
  contact and another 1.4 times. Risk is now a ratio.
- That the slowdown by half on 40-node plans was the new code. It was idle BLAS threads in the measuring
  script. A profile of 100 nodes had 63,400 samples in the interpreter and the compiled core, against 62,700.

## Loops around a dead node

Each neighbor of a dead node finds out by itself, and diverted bundles toward the others. The old router
simulated the later nodes' decisions, and stopped diverting once a bundle had come back.

| Option | Mean hops: `constellation`, `mars-relay`, `multihomed` |
|---|---|
| 12d4a8f | 3.78, 4.22, 3.94 |
| Two searches that check whether the next nodes would route back | 11.4, 6.07, 4.28 |
| Flood every outage | Rejected on paper: 3% of all passes are damaged, and each would reach 1,000 nodes |
| Report an outage to the next hops of diverted bundles (chosen) | 3.70, 4.33, 3.84 |

At first, any control segment ended a silence. A report acknowledgement is *passive*: other processes do not
wait for its effects. A 1,000-node run then failed with frames in a node's past, which no in-process run can
show. Every driver now asserts that a passive frame has no effect.

## What each rule is worth

Each row switches one rule off. With all on: 21 of 21 delivery cases, 571 small and 176 wide plans.

| Off | Cases, small, wide | Other effect | Kept |
|---|---|---|---|
| Detours from fragile and thin contacts | 19, 563, 156 | | Yes |
| Thin contacts only | 21, 568, 163 | | Yes |
| Relay storage | 21, 570, 171 | | Yes |
| Order by last useful departure | 20, 571, 176 | | Yes |
| Outage reports | | Up to three times the hops around a dead relay | Yes |
| Quotas | | 1.0 to 8.8 points fewer bytes on congested plans | Yes |
| The linear program | | 0.9 points on tight lifetimes; 56 bundles instead of 280 through a small relay | Yes |
| Planning displaced classes again | 21, 571, 175 | Two directed tests fail | Yes |
| Returning after an outage | | No change on the dead relays; one directed test loses its bundle | Yes |
| Avoiding a neighbor for as long again as it has been silent | | 0.1 points better with outages, and 0.2 fewer hops on `mars-relay`; but a relay that is down for days is chosen at every pass | Yes |
| The check for routes that lead back | 21, 571, 177 | 0.2 fewer hops on `mars-relay` | Deleted |
| A margin of 64 s on overloaded classes | | Within 0.06 points | Deleted |
| A class's plan as the estimate for an interrupted block | | 0.15 points better with outages | Deleted |
| Detours from a relay that is smaller than the submission | 568 and 173, against 567 and 171 | | Deleted |

## Quotas in place of schedules

The linear program used to give each bundle its contacts, by flow and sequence number. It now gives bytes
per contact and destination, like the minimum-cost flow, so one allocator follows both.

| Option | Tight lifetimes, 4 plans |
|---|---|
| 12d4a8f | 76.65% |
| Minimum-cost flow only | 74.9% |
| Quotas from the program, and spare capacity if it is 30 minutes earlier | 75.4% |
| Spare capacity only after the quotas (chosen) | 75.8% |
| The same, and no idle airtime for late bundles | 75.8% |
| The same, and every quota waits for its own contact | 75.3% |

**This is a loss.** A relay cannot tell scheduled bundles from the excess that a source has sent, so the
excess displaces some of them. The same ends of that trade gained 0.6 points on two-way traffic.

Quotas without start times delivered 56 bundles, not 280, through a small relay behind a 300 s link, because
credit then limits the sender to one store per round trip. Rounding quotas up without carrying the excess to
the next one delivered 185 of 200 at a shared bottleneck, and with it at least 198.

## `cgr`

It queues everything for the next contact, so each contact's end routed the whole backlog again: 36 times the
CPU time at ten times the traffic. Its decisions depend on neither size nor number, so one decision now moves a
whole queue, and the ratio is 7.5.
