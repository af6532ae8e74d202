# Figures of the first release

The performance page of version 0.1.0. [Performance](../docs/performance.md) has the current figures.

Unless noted, figures are for the compiled build on a 32-core AMD EPYC VM with 125 GB of memory, with at
most two cores busy with other work. Replay times cover the whole command, with default settings, a passing
audit and every byte delivered. Scripts are in `benchmarks/`. Figures are from commits 0a2b628 to ae95d0d,
which differ in the tuner and in fault handling; † marks older ones.

## Halcyon week

`python benchmarks/replay.py "halcyon --seed 101" [RUN OPTIONS]`; three runs alternating with the tag
`baseline`. The VM's host was contended during the second.

| Mode | Seconds | `baseline`* | Target |
|---|---|---|---|
| Real payloads | 69.0, 69.9, 75.6 | 132.3, 108.8, 120.6 | 120 |
| Virtual payloads | 15.6, 35.1, 14.8 | 37.9, 32.7, 41.8 | 45 |
| In-process | 12.0, 17.7, 13.3 | 33.3, 33.5, 37.0 | 20 |

*`baseline` lets 17 of 678,426 bundles expire on this seed.

The disk binds the real run. It writes about 160 GB, which takes 40 s at the disk's 4.0 GB/s, and its
45,000 flushes keep the disk busy for 52 s. The table is from 0a2b628. In a second series, ae95d0d took
64.3, 60.7 and 65.7 s against its 74.5, 60.5 and 64.0 s, and on another VM once 108 s. All nodes run 1.4 to 1.7 s
after the command starts (`startup.py`). Over a 30-day plan with real payloads (398 s), the nine nodes use
0.28 GB PSS after a week and 0.36 GB at the peak.

## Many nodes

`python benchmarks/replay.py "stress --nodes N --seed 5" --payload virtual`.

| Nodes | Bundles | Wall time | Peak PSS |
|---|---|---|---|
| 10 | 100,012 | 13 s | 0.14 GB |
| 100 | 1,000,131 | 83 s | 0.85 GB |
| 300 | 3,000,526 | 152 s | 2.7 GB |
| 1,000 | 10,001,591 | 345 and 404 s (target 600) | 10.3 GB |
| 3,000, six hours of traffic | 1,071,715 | 68 s | 30 GB |

At 1,000 nodes, loading and starting take 11 to 14 s (target 20), the audit 7 s†, and the report 4.3 s for
6.8 MB†. At `--speed 60` for 3.3 plan hours, nodes lag by at most 140 ms, and the p99 deep-space delay
error is 0.085%.†

The ground network binds: its members advance in rounds of 1.15 plan seconds, each as slow as its slowest
wake-up or fsync. Extrapolating linearly from 3,000 nodes, 10,000 need 100 GB and over an hour a week; the
group table's 1,000 x 1,000 latencies and its one lock would probably make that worse.

A low-orbit constellation of 66 satellites with crosslinks (`constellation.py`) takes 32 to 33 s for a day.

## Several machines

`python benchmarks/scale_out.py SCENARIO hosts.toml`; 1,000 nodes, real payloads, mirrors, eight-core VMs
with a 1.6 ms round trip, whose speed varies by up to 2x; one run each.†

| Work | Result | Target |
|---|---|---|
| The week on 16 machines | 934 s | 600 s: missed |
| One day on 4 and on 16 machines | 167 s; 139 and 145 s; equal digests | 2.5x: missed |
| Stall after power loss on one of 16 machines | 4.4 s | 30 s |

The machine with the ground network binds, and splitting that network is slower. It ran on one of the
fastest VMs; a week on a contended VM was abandoned at 470x.

## Other workloads

`wide_workloads.py`, `paced_delay.py`, `route_search.py`, `client_api.py`, `relay_recovery.py`; one run
where one figure is given.

| Work | Result | Target |
|---|---|---|
| CCSDS Mars, 7 days, virtual | 24.9, 25.3, 27.2 s | 120 s |
| The same, 1 day, beside the PONS simulator on a loaded machine† | 12.5 to 13.6 s against 75 to 93 s | 5x |
| One hop, one flow, 64 kB | 12,000 bundles/s | 8,000 |
| One hop, one flow, 1 kB | 607,000 bundles/s | 55,000 |
| One hop, interleaved flows, 64 kB and 1 kB | 5,200 and 9,900 bundles/s | missed |
| Ten times the bundles or contacts, 12 workloads | 2.3 to 7.8 times the time | 12 |
| Backlog of a million bundles, in 1 and 1,000 flows | 7.7 s and 111 s | |
| `--speed 60`, largest delay error seen by a client | 0.63%; 3.7% beside 1,000 starting nodes | 1% |
| `--speed 600`, p99 delay error seen by a client (25 s each) | 0.52 to 0.69% in eight runs, and 7.7% in one | 1% |
| Submit latency at `--speed 60` (p50, p99, maximum) | 3, 8, 111 ms; with a node killed, 4, 8, 111 ms; beside 1,000 starting nodes, 3, 425, 826 ms | p99 20 ms |
| Python API over two hops: 200 B, 64 kB, 100 MB | 10,300/s; 175 MB/s; 178 MB/s | |
| `send` and `recv`, the same | 1,900/s; 60 MB/s; 90 MB/s | |
| Route search on Halcyon† | 4 to 6 µs | 20 µs |
| Route search on 1,000 nodes, toward Earth and Mars† | 21 µs and 32 µs | 100 µs |
| The same, between random nodes† | About 300 µs | missed |
| Relay restart with a million bundles from clients | 2.0 to 3.1 s in nine kills; 3.0 to 5.1 s on another VM† | 5 s |
| The same from 1 flow and from 10,000 flows† | 0.5 s; 0.5 to 1.0 s | 5 s |
| The same, fully interleaved, on a loaded machine† | 3.5 to 3.7 s | 5 s |
| The same with one block per bundle; at their destination, on a loaded machine† | 4.1 to 5.7 s; 4.8 to 5.9 s | missed |
| `check` on Halcyon | 2.4 to 2.8 s | 5 s |

Consecutive bundles of one flow share their work. Interleaved and client bundles do not, and cost about
100 µs per hop each.

## Routing and the three failures

`python benchmarks/compare_routing.py`: delivered share of the capacity bound on 120 held-out congested plans.†

| Family | `cgr` | `sabr` | `balanced` |
|---|---|---|---|
| Shared relays | 89.0% | 92.6% | 99.4% |
| Thin return links | 85.7% | 90.1% | 99.1% |
| Outages | 90.1% | 89.3% | 98.7% |
| Tight storage | 83.9% | 83.4% | 97.2% |
| Tight lifetimes | 82.7% | 90.3% | 99.2% |
| Two-way traffic | 78.0% | 82.0% | 89.7% |
| All | 84.9% | 88.0% | 97.2% |
| Median bulk latency | 4.13 h | 3.85 h | 3.55 h |
| CPU per run | 1.3 s | 1.5 s | 3.3 s |

`balanced` loses to `sabr` on two plans, by 1.1 and 0.7 points. The bound is the one that `check` prints.
Against the looser maximum flow, `balanced` reaches 95.1% with tight storage and 96.9% with tight lifetimes.

| [Failure](../docs/failures.md), full size† | Naive settings | Default settings |
|---|---|---|
| Relay overflow | 120 of 168 commands and status messages expire | The relay peaks at 31.4 of 32 GB; all 37.5 GB accepted arrive; 0.02% of inbound airtime is refused |
| Timer storm | 61% of the uplink is wasted | Under 0.001%, also when the plan says 10 minutes |
| Short contact | 1.65 GB expire | Nothing expires |

With real payloads, relay overflow takes 167 s, 0.25 GB PSS and 65 GB of disk†.

## Tuning

`lighttime tune` on the Halcyon week; unseen seeds, one run each. Both results deliver every byte on
30 of 30 unseen samples and pass the confirming run.

| Light time, seed | Wall time (target 600 s) | Wasted airtime | p99 latency | Limits within 15% of bisection (target: all) |
|---|---|---|---|---|
| 4 min, 301 | 590 s | 1.58 h to 28 min | 21.1 to 5.3 h | 13 of 15; the others are 32% and 75% above |
| 22 min, 302 | 590 s | 2.33 to 1.28 h | 23.8 to 27 h | 11 of 15; the others are 23% to 32% above |

`tuning_bisection.py` lowers each limit, before margin, until a sample loses bytes. Most misses are ground
stations: their congestion builds over days, so it needs whole replays, and only 7 to 10 batches of those
fit. Plan-only derivation for 1,000 nodes takes 24 s.

`tuning_workbook.py`, the same weeks and 30 samples. Cells are wasted airtime, p99 latency and samples
fully delivered.

| Settings | 4 min | 22 min |
|---|---|---|
| Tuned | 29 min, 5.4 h, 30 | 66 min, 26.1 h, 30 |
| ION workbook, fixed timers | 488 min, 2.9 h, 30 | 845 min, 3.3 h, 30 |
| ION workbook, plan timers | 107 min, 8.0 h, 22 | 114 min, 18.3 h, 11 |
