# Wide workloads and paced delays

## Problem

Halcyon has a few flows of 64 kB bundles, which suits a core that works on runs. These measurements
look for workloads that do not suit it. Times are of the whole command, in the compiled build, on a
32-core VM whose cores and disk also served other work; each has its load average.

## Changes

Times alternate between the two versions. No speed change altered a digest.

| Change | Measurement | Before | After | Load |
|---|---|---|---|---|
| A heap of flows, not a scan at each event | `hop-1kB-unshared` x0.2 (1,920 flows) | 18.5, 21.8, 16.9 s | 16.9, 21.5, 15.5 s | 46-51 |
| A slab for small extents, merged frees and reads, placement lookups without a search | the same | 16.9, 21.5, 15.5 s | 16.9, 18.8, 16.7 s | 42-52 |
| Expiry reports share one cached encoded size | `expiry-unshared` x0.25, interpreted, in process, virtual payloads, once | 35.1 s | 29.7 s | 33-40 |
| Early writeback of adjacent small writes | `hop-64kB-unshared` x0.3 | 14.1, 15.1, 14.4 s | 11.5, 12.0, 12.5 s | 17-21 |
| Admission period of 2.5 ms, not 20, while a client is active | Observer's median delay error at 600x, once | 2.6% | 0.7% | 49-61 |
| A paced node commits its plan time every 0.2 s | Maximum lag after three SIGKILLs, 28 s into Halcyon at 60x, once | 28.1 s | 0.31 s | 49 |

- The second row's gain is within the noise, and its parts were not timed separately.
- Compiled builds before and after the third change took 23.6-24.3 and 13.8-17.2 s, but they also
  differ in other commits, which changed the digest.
- The first design for the last row took the restart time from the shared status table. It was
  dropped unmeasured: the table can be ahead of an unwritten expiry, and is lost with its host. The
  commit period grows with idle time, because an idle node never compacts its log.

## Results

`python benchmarks/wide_workloads.py`, real payloads, three runs each, before the writeback change.
Start-up and audit take about 3 s, which lowers the ratios; without it, the longer workloads grow
6 to 11 times for ten times the size.

| Workload | Full size | A tenth, s | Full, s | Ratio of medians | Load |
|---|---|---|---|---|---|
| `hop-64kB` | 150,000 bundles | 4.6-5.2 | 16.5-17.3 | 3.7 | 26-42 |
| `hop-1kB` | 5 million | 3.1-3.8 | 10.0-12.9 | 3.0 | 16-25 |
| `hop-64kB-unshared` | 150,000 | 6.1-7.0 | 33.9-44.8 | 6.0 | 11-15 |
| `hop-1kB-unshared` | 500,000 | 9.8-10.8 | 65.8-80.1 | 7.1 | 40-51 |
| `200B` | 10 million | 3.4-3.6 | 7.7-8.4 | 2.2 | 12-13 |
| `100MB` | 40 | 4.2-4.6 | 12.1-13.1 | 2.8 | 13-17 |
| `loss` (5%) | 50,000 | 4.7-5.0 | 16.2, 17.6 (two runs) | 3.6 | 16-20 |
| `backlog` | 1 million | 3.3-5.8 | 10.7-11.6 | 2.7 | 12-15 |
| `backlog-unshared` | 1 million | 18.5-21.5 | 154-172 | 7.8 | 13-48 |
| `expiry` | 1 million | 4.2-7.6 | 13.2-18.4 | 3.4 | 16-19 |
| `expiry-unshared` | 200,000 | 7.7-8.2 | 44.0-48.1 | 5.8 | 11-40 |
| `contacts` | 20,000 contacts | 8.4-11.1 | 48.5-57.6 | 4.8 | 11-15 |

One flow exceeds the targets of 8,000 bundles/s at 64 kB and 55,000 at 1 kB. Interleaved flows miss
both, with 3,400-4,400 and 6,200-7,600. Each bundle is then a run, with its own route decision,
store records and nine ledger rows, and the profile is flat. Closing that gap needs runs that span
flows, or a core on arrays; neither was tried.

In process, 60,000 bundles of `hop-1kB-unshared` take 66-86 µs each, and no function has more than 7%
of the samples. Two changes were within the noise: a cache of unpacked headers (56-75 µs in five
runs; dropped), and one buffer for the ledger rows (69-80 against 71-74 µs in three).

`python benchmarks/replay.py SCENARIO --duration D --payload virtual`, on the CCSDS scenarios:

| Scenario | Wall time, s | Outcome | Load |
|---|---|---|---|
| Mars, 7 days | 43.5, 75.7, 45.4 | All 1,270,080 delivered | 43-49 |
| The same, under `perf` | 141 | The same | 61 |
| Mars, 1 day | 13.6, 12.9, 12.5 | All 181,440 delivered | 39-52 |
| PONS 15927e3, static router, beside those three | 84.5, 93.2, 74.8 | 73% delivered | 39-52 |
| Mars, 1 day, earlier runs | 17.0, 32.0, 25.3, 17.0 | All delivered | 38-66 |
| Mars, 1 day, real payloads | 89.5 | All delivered, same digest | about 49 |
| Low Earth orbit, 6 hours, unmodified | 7.6 | 432 delivered, 21,600 held without a route | 38 |
| The same with `high_dl` in its policy | 46.5 | All 22,032 delivered | 23 |

A Mars day took 7.2 s in process, and 8.6 s on processes with the stores in memory, so most of the
difference is the latency of consecutive fsyncs along the ground path.

## Paced delays

`python benchmarks/paced_delay.py`, Halcyon seeds 0 to 2. Errors are percentages of the light time.
The observer's include admission, `processing_delay` and the fsyncs at both ends.

| Run | Load | Summary p99 | Summary maximum | Observer p99 | Observer maximum |
|---|---|---|---|---|---|
| 60x, 100 s | 10 | 0.01 | 0.05, 0.05, 0.11 | 0.41 | 0.45, 0.44, 0.50 |
| 60x, 110 s, beside the next 600x runs | 10-15 | 0.02 | 0.33, 4.7, 1.6 | 0.93, 0.89, 1.07 | 5.6, 5.2, 5.8 |
| 60x, 150 s, seed 0 | 66 | 0.03 | 0.86 | 0.65 | 8.4 |
| 600x, 40 s | 10-15 | 2.4, 0.82, 0.70 | 11.7, 2.3, 4.6 | 2.0, 1.1, 1.1 | 11.2, 2.2, 2.0 |
| 600x, 30 s | 10, 17, 38 | 1.05, 2.4, 30 | 3.1, 4.3, 35 | 1.4, 2.0, 28 | 2.0, 3.6, 34 |

In the second row, three independent runs stalled for 0.7-0.8 s at the same moment, so the cause was
outside them, probably the shared disk. At 600x, 1% is 15 ms, and the p99 target was not reached
reliably; the medians are 0.03-0.05% in the summary and 0.6-0.75% for the observer. No run had an
idle machine.

An active client's admission period then went from 2.5 ms to 1 ms at 600x. In three alternating pairs
of 40 s at load 18 to 34, the observer's median error fell from 0.63, 0.60 and 0.58% to 0.48, 0.40 and
0.39%, and its p99 from 1.32, 1.05 and 12.3% (a stall of the machine) to 1.20, 0.75 and 1.08%.

## Pacing 1,000 nodes

Every node renewed its admission time at the same multiples of 0.5 s, and synced its clock at the same multiples of
5 s. At 60x the former are also the aggregation ticks, at which the real work falls. Each node now has its own phase.
`paced_delay.py` on `mars-relay`, seed 1, from plan hour 1, with virtual payloads on an eight-core VM; one run each:

| Phases | Summary's error, p50 and p99 | Observer's | Submit latency, p50 and p99 |
|---|---|---|---|
| Equal | 0.068%, 1.24% | 0.41%, 1.51% | 5, 62 ms |
| Spread | 0.013%, 0.74% | 0.40%, 1.37% | 5, 61 ms |

The observer's error includes the admission wait, which is 25 to 50 ms at an active node and up to 1 s at its first request.
