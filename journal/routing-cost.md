# The cost of routing at 1,000 nodes

**Problem.** A week of each 1,000-node family should take under 330 s, and nodes wait for hubs and for route searches
([time-budget](time-budget.md)). **These changes give about 1.1x on `mars-relay` and `constellation`, far less than that needs.**

**Method.** Compiled builds without the profile-guided step, on eight cores of a VM whose other cores were busy. The *critical path* is the sum,
over plan seconds, of the slowest node's time in-process, in plan hours 1.5 to 2.5, with prefetched tables. The same code varied by 10%.

## Before

| Per plan hour; seeds 401 and 301 | `constellation` | `mars-relay` | `multihomed` (401) |
|---|---|---|---|
| Events, s | 17.6; 20.9 | 10.8; 15.0 | 7.8 |
| Searches, thousands | 93; 109 | 62; 102 | 51 |
| The search kernel, s | 1.7; 3.1 | 1.9; 2.5 | 0.6 |
| Tables built inside events, s | 0.01; 0.02 | 0.03; 0.14 | 0.01 |
| Tables prefetched, s | 0.9 | 0.9 | 1.0 |
| Critical path, s | 1.35; 1.91 | 2.49; 2.28 | 0.96 |
| Of that, the search kernel | 0.46; 0.85 | 0.92; 0.70 | 0.24 |

Wrong guess: that routing is most of a relay's work. Plans without their kernel are 16% to 19% of the samples, and the kernel is 8% to 18% of the events' time. The median search takes
6 to 19 µs. On node processes, `perf` gives the kernel 5% of `constellation`, and at most 16% of the three busiest nodes of `mars-relay`. Three kinds of slow search remain:

| Kind | Critical path, s per plan hour |
|---|---|
| An outage or backlog delays the hop out of the region, or into the destination. The table's bound is then up to an hour too low, and the search explores a planet. | 0.5 on `mars-relay` 401; 0.04 on 301 |
| `OutboundCapacity` searches the earliest route after each of 64 windows in one event. No table has that hop cost. | 0.14 on `mars-relay` 401; 0.06 on `constellation` 401 |
| An unrestricted route of eight to twelve hops, of which the table has the last three | Most of the rest |

## Changes

| Change | Its own gain |
|---|---|
| A restricted search first finds the earliest permitted arrival at the destination, and at each exit of its region. Those raise the table's bounds. | Recorded searches, repeated offline: the critical path of `mars-relay` 401 from 0.83 to 0.40 s; 0% to 9% on three other plans |
| `OutboundCapacity` takes the cheapest route, which has a table, and searches the earliest only if that one is late | With the first change, the kernel's critical path on `constellation` 401 fell from 0.48 to 0.40 s; the first alone gained nothing there |
| Windows, losses and the forecast's relays are read through memory views, not NumPy calls; the kernel prefetches a route's fields | Those functions had 3% to 6% of the samples. `constellation` 301, which the others hardly affect, takes 20.2 s per plan hour instead of 21.9 (one run) |

The changes were timed on node processes only together. Plan hours 1.2 to 2.4, alternating; seconds per plan hour:

| | Wall, before | After | CPU, before | After |
|---|---|---|---|---|
| `mars-relay` 401 | 5.88, 6.15, 6.31 | 5.48, 5.48, 5.68 | 29.9, 30.9, 31.9 | 29.6, 28.7, 30.5 |
| `constellation` 301 | 8.10, 7.07, 7.42 | 6.79, 6.79, 6.94 | 45.4, 44.2, 45.5 | 41.2, 41.5, 42.8 |
| `multihomed` 401 | 4.77, 5.01, 5.21 | 4.67, 4.81, 5.17 | 26.3, 26.8, 27.6 | 25.6, 25.9, 24.6 |

These plans were also used for development. On `mars-relay` 301, whose sampled hour has few delayed exits, the critical path in-process did not change.

Plans with under 32 nodes have no tables, and keep their digests. On larger ones, a bound can select another of two nearly equal routes, because hops already taken are discounted:
17 of 62,000 searches on one plan, and none on three. Exactly the same bytes arrive in 38 audited replays: six contended plans, and eight of 60 nodes,
each as generated, with twice the load, with half the storage and without its busiest relay.

## Rejected

| Attempt | Result |
|---|---|
| Skipping a region's expired table entries | No gain; a region has only 10 to 30 |
| Three times the entries per submission | About 20% less critical path of the searches offline. On node processes, 5.85, 5.32 and 5.85 s on `mars-relay`, and 6.62, 7.32 and 6.46 s on `constellation`: within the noise, and trials would build larger tables. |
| That with up to 10 entries per node, not 3 | 16% to 40% less critical path offline, but none on `multihomed`, for twice the build time |
| Bypassing Numba's dispatcher | Not built: it has 0.5% to 0.7% of the samples on node processes |
| Reusing decisions across classes | Not built: most classes are empty between bundles, and have different destinations |

## What binds

Free searches would shorten the remaining critical path by a fifth to a half, but that path is only 1 to 2.5 s of the 5.5 to 7 s that a plan hour takes on eight cores.
Node processes use over twice the in-process CPU time, and 20% to 30% of theirs is in the operating system. A week in 330 s allows 1.9 s per plan hour, and the busiest node
of `mars-relay` alone uses 1.4 s, with a flat profile.
