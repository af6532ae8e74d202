# Congested plans at 1,000 nodes

**Problem.** The congested suite had run only at 100 nodes, where a stored copy cost little more than
without congestion. At 1,000 nodes, three hours of a plan cost up to eight times the usual CPU time, and
nearly all of the excess was on one node at a time.

**Method.** One day of traffic, seed 1, in process, virtual payloads, compiled, on shared 8-core VMs; single
runs, good to about 25%. The *critical path* is the sum over plan seconds of the slowest node's time, which
bounds the wall time on any number of cores. A wrapper of the search kernel attributed its time to callers.
Keeping only the flows to one destination reproduced most cliffs in a tenth of the time.

Twice the load was no cliff: it cost 1.6 to 1.7 times the CPU time. Nor were half the stores, except on
`mars-relay`. The cliffs had two causes: bundles that wander, and *restricted* searches. A cost table knows
no outage or booking. If those delay the best route by hours, A* visits the whole plan for those hours, and a
search takes 1 to 13 ms instead of 15 to 50 µs.

## Each change by itself

| Change | Plan | Before | After |
|---|---|---|---|
| Bundles wait beside a failed node | `multihomed`, 200 nodes, relay down: copies; critical path | 2.57 million; 127 s | 1.92 million; 53 s |
| The same | `stress`, 60 nodes, relay down, two seeds: copies | 2.05 and 1.53 million | 1.03 and 0.96 million |
| A class shares its route estimates within an instant | `multihomed`, 12 h of the flows to the dead node: critical path | 104 s | 36 s |
| And for ten minutes | The same | 36 s | 23 s |
| For 4,096 classes instead of 64 | `stress`, 1,000 nodes, relay down: critical path of its worst three hours | 82 s | 12 s |
| A costly plan settles | `mars-relay`, half the stores, three times the load: critical path of two hours | 26 s, 23 s | 9 s, 16 s |
| Labels that improve on no gateway are dropped | 400 restricted searches on `mars-relay` and `solar-system`; equal routes | 4.1 ms, 0.85 ms | 1.0 ms, 0.45 ms |
| Bookings of sent bytes are merged | `solar-system`, 60 nodes, seed 2, relay down: its worst three hours | 10.4 s | 1.8 s |
| `sabr` retries only what a backlog has excluded | `overbooked-link` at ten times: holds without a route; equal bytes | 366,167 | 27,473 |

Remembering the fallback routes of fragile contacts was not timed by itself. Their searches had been a third of
the search time toward the outer planets.

## A dead destination

The busiest relay is often a destination, or the only way to one. Each of its neighbors found it silent, and
diverted the backlog to the next planned contact: up to 100 hops per bundle, and full stores on the way.

| Option | Verdict |
|---|---|
| Hold deep bundles at each hop, within their slack | Rejected on paper: a hold of a third of the slack still allows about 30 hops |
| Raise the hop cost with the depth | Rejected on paper: it needs more cost tables, and late bundles fall back to the earliest route |
| Three silent senders mean that the node is down for all | Rejected on paper: if only a station's radio fails, an orbiter would never try the ground network |
| The same, for classes whose first bundle has taken eight hops (chosen) | Fresh bundles are diverted as before |

On `stress`, bundles start at a depth of two, and still move three times before they stay. Version 0.2.0 stored
0.43 million copies on those plans, because it diverted no bundle twice.

## One damping rule

`balanced` damped from a depth of the node count plus nine, which never applies at 1,000 nodes. `cgr` and `sabr`
also damped a return to the previous hop. All now compare a bundle's depth with the least of its stream.

Wrong guess: that this would end the loops among the ground stations of `solar-system`, where each passes
its excess to others that it believes idle. Copies beyond 20 hops on a 200-node plan were 53,000 before, 69,000
with a record of each range's visits, and 63,000 with the rule that was kept; the last two also include the
failed-node rule. There are 14 stations, so a bundle is deep before it returns anywhere. These loops are 3% of
the copies. Ending them needs the neighbors' backlog in custody signals.

## Quotas

The minimum-cost flow took 0.1 s on 2,200 vertices and 0.8 to 1.5 s on 7,000 to 10,000. Reduced costs and
reversed arcs did not help the solver. Mean share of the offered bytes on `congested_plans.py`, seeds 0 to 59:

| Variant | Delivered | Set-up and replay, CPU s | `hub-children` |
|---|---|---|---|
| `sabr` | 72.49% | 0.01 + 0.91 | 69.6% |
| Version 0.2.0 | 78.03% | 2.29 + 1.44 | 74.0% |
| At most 10,000 vertices | 77.49% | 1.98 + 0.84 | 70.7% |
| 2,500 | 77.56% | 0.59 + 0.56 | 74.3% |
| 1,500 | 77.50% | 0.30 + 0.57 | 73.4% |
| 1,000 | 77.29% | 0.18 + 0.50 | 69.5% |
| Four per window, at least 1,500; sent bytes count against the earliest quota (chosen) | 78.05% | 0.31 + 0.64 | 75.3% |

Wrong guess: that late binding lost those bytes because it cannot follow a schedule. Most were lost to
accounting. A link charged bytes to whichever quota's assignment it took them from, often a later one, and the
current quota lapsed unused. One source then had no quota for its last two passes. Tight lifetimes still
lose 1.3 points to version 0.2.0, and `hub-children` varies by five points with the graph's size.

Through a small relay behind a 300 s link, stores of 290, 300, 310, 320 and 400 kB passed 154, 351, 170, 339
and 240 of 500 bundles on the fine graph, and pass 259, 269, 282, 296 and 368 now. The test that required 280
at 300 kB now checks other sizes.

Those five sizes hid a regression: at 298, 302 and 305 kB the plan got no quotas, and passed 56 bundles. Quotas for
a single source needed a saturated storage arc, but holding bytes at the source or at the relay costs the flow the same.
A flow that needs more than the receiver's store per round trip now counts as filling it too. The three sizes pass 275,
271 and 279, and the delivered shares of the 120 plans of `compare_routing.py` did not change.

A plan update still solves the whole flow again. Mapping the old quotas to the new windows was not tried.

## Left as it is

- **The eviction review** lists the backlog, once a minute per 100 ranges. It took 0.9% and 1.3% of the CPU time
  on `crossing` with whole and half stores.
- **An expedited hop change** writes a record per range. The audit would have to follow class queues.
- **Revisits above 0.1%.** On three such plans, 110 of 114 revisiting bundles had been diverted around a damaged
  pass or resent after one. Waiting for the next pass instead would cost latency.

## Results on new seeds

Commit 6853ed2, compiled, virtual payloads, on eight-core AMD EPYC VMs with 32 GB.

### 1,000 node processes

Whole commands, one run each on an otherwise idle VM, seed 8101. A VM has 23.7 GB of free disk, which limits the days. In the
rows marked *, old frame logs were deallocated late in the run to make room for the audit; only a recovery reads them. The relay
is the busiest of the first two hours under `sabr` (`constellation`: half an hour under `balanced`). Every audit passed.

| Family | Variant | Days | Wall, s | CPU, s | Memory, GB | Million copies | Undelivered | Seconds per 12 plan hours |
|---|---|---|---|---|---|---|---|---|
| `mars-relay` | Load 2* | 3.5 | 1,517 | 9,731 | 18.5 | 61.5 | 0 | 160 to 260 |
| `mars-relay` | Half stores* | 7 | 1,881 | 11,702 | 18.6 | 58.7 | 0 | 100 to 140 |
| `mars-relay` | Relay down* | 7 | 2,486 | 14,437 | 18.9 | 59.5 | 0 | 130 to 210 |
| `constellation` | Load 2* | 2 | 1,268 | 8,977 | 20.2 | 47.3 | 0 | 280 to 300 |
| `constellation` | Half stores | 2.5 | 1,006 | 6,975 | 20.3 | 28.0 | 0 | 160 to 200 |
| `constellation` | Relay down | 2.5 | 1,141 | 7,628 | 21.4 | 28.1 | 0.032% | 200 to 220 |
| `multihomed` | Load 2* | 4 | 1,424 | 8,654 | 16.2 | 55.1 | 0 | 150 to 200 |
| `multihomed` | Half stores* | 7 | 1,548 | 8,929 | 15.7 | 48.2 | 0 | 90 to 120 |
| `multihomed` | Relay down* | 7 | 1,424 | 9,068 | 15.7 | 48.3 | 0.017% | 80 to 110 |
| `solar-system` | Load 2 | 2.5 | 675 | 4,184 | 15.7 | 48.3 | 0.010% | 120 to 130 |
| `solar-system` | Half stores | 5 | 1,105 | 7,142 | 15.8 | 47.7 | 0 | 90 to 120 |
| `solar-system` | Relay down | 5 | 1,070 | 7,121 | 15.5 | 48.0 | 0.002% | 80 to 120 |
| `stress` | Load 2 | 7 | 465 | 3,009 | 12.4 | | 0 | 30 to 40 |
| `stress` | Half stores | 7 | 372 | 2,246 | 11.6 | 57.9 | 0 | 20 to 40 |
| `stress` | Relay down | 7 | 349 | 2,015 | 11.9 | 60.3 | 0.009% | 10 to 50 |
| `mars-relay`, seed 8102 | Load 2 | 1 | 742 | 4,972 | 17.7 | 18.3 | 0.002% | 180 to 340 |
| `mars-relay`, seed 8103 | Load 2 | 1 | 482 | 2,621 | 15.8 | 17.4 | 0 | 180 to 240 |
| `mars-relay`, seed 8102 | Relay down | 2 | 560 | 3,485 | 16.5 | | 0 | 100 to 170 |
| `mars-relay`, seed 8103 | Relay down | 2 | 579 | 2,890 | 16.4 | | 0 | 80 to 160 |
| `multihomed`, seed 8102 | Relay down | 2 | 916 | 4,285 | 15.0 | | 3.4% | 80 to 450 |
| `solar-system`, seed 8102 | Relay down | 2 | 509 | 2,999 | 15.0 | | 0.094% | 110 to 140 |

Full sources refused the undelivered bytes of both rows with load 2. At 151a0f0, `solar-system` refuses none in the same
675 s, but one bundle of 1 MB is sent and unconfirmed at the plan's end.

Seed 8102 of `multihomed` has the one cliff. Its relay, `root3`, is a main destination. Twelve hours into the outage the
speed falls from 500x to as little as 0.8x, for about 100 s in all, with one other root busy. In a profile of that node, `_damp_loop`
made nearly all attributable searches: it searches once per looping range and outage. The rest of the outage runs at 40x to 160x.
Version 0.2.0 took 1,374 s. Profiles of the busiest nodes of `mars-relay` and `stress` with a relay down showed no such caller.

Looping ranges now share their class's route estimate. On that plan, in one run each on two VMs, the wall time fell from 1,094 s
to 543 s, the CPU time from 4,725 s to 3,059 s, and the lowest speed rose from 4x to 94x. Both left 946 MB undelivered, and 0.2.0 left 947 MB.

### At most 100 nodes

`congested_suite.py`, two days (`products` and `halcyon`: one), single runs on fully loaded VMs; the worst congested variant.
Seeds from 8211 on ran with the later storage fixes: `products` and `halcyon` with 151a0f0, the others also with the cap on loans.

| Family | Seeds | CPU per copy / uncongested | / `sabr` | Bytes / version 0.2.0 |
|---|---|---|---|---|
| `mars-relay` | 8201 to 8203 | 1.35 | 1.24 | 1 |
| `constellation` | The same | 1.15 | 0.97 | 1 |
| `multihomed` | The same | 1.43 | 1.55 | 1 |
| `solar-system` | The same | 1.19 | 1.14 | 1 |
| `crossing` | The same | 3.01 | 0.49 | 0.896 |
| `crossing` | 8211 to 8216 | 2.43 | 0.82 | 0.990 |
| `stress` | All nine | 1.44 | 1.39 | 0.9994 |
| `products` | 8211 to 8213 | 1.21 | 1.07 | 1 |
| `halcyon`, runs of under 2 s | The same | 1.24 | 1.85 | 1 |

`sabr` exceeded 300 CPU seconds on `crossing` with 60 nodes, and on `mars-relay` with 100 nodes and its relay down. `products` with 30
nodes and load 2 ran out of memory at 20 GB on a shared VM. Five `stress` seeds lose up to 0.06% to 0.2.0 with
a relay down. In the one examined, the telemetry lifetime equals the outage, and bundles expire awaiting the station's custody signal.

### A ring of 12 nodes

CPU seconds for a week of `crossing`, seeds 8202, 8205 and 8208, and the least delivered share:

| Variant | `balanced` | `sabr` |
|---|---|---|
| Uncongested | 7.0, 6.7, 7.8; 100% | 38, 61, 122; 72% |
| Load 2 | 15, 18, 34; 100% | 103, 91, 188; 39% |
| Half stores | 21, 16, 25; 82% (96% with the cap on loans) | 86, 146, 320; 22% |

With half the stores, a copy costs up to 3.3 times as much. The profile is flat: there are 2.7 times the custody signals, and 43%
of all signals advertise grown credit. Two ways to save signals were tried on that row, and neither reached twice the cost:

| Option | CPU seconds | Verdict |
|---|---|---|
| None | 19.1, 18.1, 26.1 | |
| Requested signals at least 2, 5 or 10 s apart | 16.5, 15.7, 25.6; 14.7, 15.7, 20.9; 12.3, 13.5, 19.0 | Rejected: it would limit a relay to one store per interval |
| Best-effort advertisements within 5 s of another signal | 18.0, 17.2, 28.8 | No gain |

### Ten times the size

CPU seconds in process, with set-up and without the audit, at 1x and 10x; medians of three runs on a fully loaded VM.
The small `hub-children` has 7 of the 70 children and a tenth of the trunk and store. The small `quota-setup` has no plan updates.

| Case | `balanced` | `sabr` | `cgr` |
|---|---|---|---|
| `overbooking-sort` | 0.11, 0.43 | 0.09, 0.55 | 0.07, 0.45 |
| `outage-rerouting` | 0.08, 0.19 | 0.50, 0.84 | 0.09, 0.41 |
| `hub-children` | 1.53, 6.60 | 0.52, 5.96 | 0.66, 4.85 |
| `quota-setup` | 1.67, 6.74 | 0.62, 0.86 | 0.51, 0.79 |
| `full-relay-rerouting` | 0.07, 0.45 | 0.06, 0.17 | 0.06, 0.33 |

The worst ratio is 11.6, for 11.1 times the copies.

### Plugins

The example router, timer policy and loss model of version 0.2.0 ran unchanged, singly and together, on a Halcyon day and on
`crossing` at twice the load. They delivered the same bytes as on 0.2.0, passed the audit, and gave one digest under both drivers.
