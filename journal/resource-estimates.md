# Estimates of memory and disk

## Problem

With large files, the disk estimate was a quarter of the peak. For 300 days it gave 521 MB of memory, and the run took 1,739 MB. There was none
for the in-process driver, which took 6.9 GB. The old model multiplied a transit time by the traffic, and counted ledger records only per range of bundles.

## What consumes them

About 100 runs were sampled every 0.1 s or more, as `benchmarks/resource_peaks.py` does, with each file and process apart. The machine had 32 cores and a load of 10 to 120.

| Consumer | Finding |
|---|---|
| Ledger records | 11.5 per hop for a range that finds the link open, 0.8 for one that waits and merges with others, and one per 100 kB. Large files have almost only the last kind. |
| Payload files | Each keeps its own peak. A 300 MB file on three hops takes 1.2 GB. |
| Released bytes | Up to 1 GB per node await syncs. 50 MB files with store peaks of 0.4 GB took 3 GB. |
| The audit | Its workers start when the nodes have ended, and set the peak of long plans: 1.7 GB for under two seconds, after a replay in 0.45 GB. |
| In-process stores | Their peaks, and about 120 MB each of released and growing space |

## Options

| Option | Verdict |
|---|---|
| A pilot replay | Not built: it would slow `check` and each launch, and miss a conjunction |
| `forecast_traffic` | Not built: it routes every flow, with a table of flows times nodes |
| Routes of 32 to 128 samples, and the [custody gaps](custody-bound.md) of their nodes (chosen) | 0.01 to 0.09 CPU seconds on plans of up to 120,000 contacts. For a 1,000-node constellation, 0.7 to 1.1 s, against 0.8 to 1.1 s before. |

## Results

Two sets of unseen plans each led to a change, and so joined the fit. This is the third. Only the in-process memory per node was changed
afterwards, for a 200-node run of the fit. Each cell is the estimate, the old estimate and the peak, in MB.

| Plan | Payloads | Memory | Disk |
|---|---|---|---|
| Two 400 MB files | real | 274, 238, 267 | 3,217, 1,428, 3,300 |
| Twelve 30 MB files | real | 271, 237, 257 | 1,456, 358, 1,400 |
| The same | virtual | 271, 237, 249 | 16, 16, 15 |
| `imaging`, 207 GB | virtual | 854, 495, 964 | 440, 80, 325 |
| 120 days of packets | real | 633, 514, 535 | 217, 470, 187 |
| A conjunction, 45 days | virtual | 357, 314, 343 | 55, 71, 72 |
| `campaign`, 6 days | virtual | 645, 1,008, 612 | 138, 337, 153 |
| `products` | real | 380, 377, 396 | 1,057, 1,262, 1,566 |
| Halcyon, 0.4 days | real | 335, 300, 332 | 6,466, 3,863, 4,252 |
| `stress`, 20 nodes | real | 462, 445, 425 | 989, 399, 362 |
| The same | virtual | 462, 445, 384 | 89, 114, 85 |
| `solar-system`, 70 nodes | real | 1,089, 1,066, 1,072 | 1,088, 1,116, 959 |
| `sensors`, 250 nodes | real | 2,761, 3,208, 2,121 | 1,003, 1,809, 972 |

Four in-process runs were estimated at 0.8 to 1.1 times their memory. No run of 1,000 nodes was measured again.

## What failed

The disk of small runs with real payloads is not within a factor of 1.5, and `stress` and Halcyon became worse. The released bytes depend
on wall time: one 42-day plan took 1,145 MB, and 545 MB when the machine was busier. Of 32 such runs, their share of the throughput was 1% to 81%.

- A lag by each flow's bytes per record fitted `products`, but gave 3 times the peak on `stress`. The plan's mean, which is used, gives 0.3 to 0.7 on `products` and still 1.6 to 2.8 on `stress`.
- A grid search over four parameters left errors from 0.3 to 2.7.

So `check` also states the peak if every node lags fully. Of the runs on up to 32 nodes, one exceeded that by over 10%: by 27%, after a reroute that the samples missed. A limit on released bytes in
the nodes would make the peak predictable, at some cost in speed.

In-process payloads were first taken as 2.2 times the stores' peaks. That was twice the truth for a 700 MB file, because the excess is a constant per node.

## Weeks of 1,000 nodes

Estimates with virtual payloads, against the peaks in [performance](../docs/performance.md#many-nodes), in GB. Those
were measured at earlier commits, before the export and the nodes needed less memory.

| | `stress` | `solar-system` | `mars-relay` | `constellation` | `multihomed` |
|---|---|---|---|---|---|
| Memory | 14.9, 12 | 14.9, 15 | 17.6, 21 | 22.6, 29 | 14.7, 20 |
| Disk | 9.4, 9 | 25.6, 24 | 23.9, 23 | 49.6, 41 | 36.0, 29 |

With real payloads, the disk estimate of `stress` rose from 28 to 51 GB. No such run has been measured.

## Bounds in place of the fitted lag

Nodes now pause at a [limit on released bytes](tentative-releases.md#a-limit-on-retained-space), so the lag and the figure for a slow disk are gone.
A small run is estimated with each node at that limit. An upper bound replaces the forecast peaks by the budgets. In GB, on a shared disk:

| Plan | At least | Peak | About | At most |
|---|---|---|---|---|
| One 300 MB file | 0.31 | 1.3 | 1.22 | 7 |
| 36 files of 50 MB | 0.01 | 1.93 | 1.53 | 29.4 |
| 20 MB files, 200 MB stores | 0.01 | 2.03 | 1.53 | 5.4 |
| 42 days of 64 kB bundles | 0.01 | 1.18 | 1.24 | 33.2 |
| Halcyon, 0.3 days | 0.09 | 3.45 | 3.7 | 32.3 |
| `relay-overflow`, scale 0.02 | 0.01 | 1.18 | 2.01 | 7.5 |
| `stress`, 20 nodes | 0.04 | 0.55 | 1.56 | 24 |
| `stress`, 60 nodes | 0.11 | 1.37 | 1.66 | 77.3 |
| 64 kB bundles, 30 MB stores | 0.01 | 1.52 | 1.24 | 2.48 |
| 1 MB bundles, 100 MB stores | 0.01 | 1.4 | 1.3 | 3.28 |
| Log-normal sizes, 60 MB stores, continuous links | 0.005 | 1.32 | 0.96 | 2.39 |
| 100 kB bundles, 10 MB stores, continuous links | 0.005 | 1.16 | 0.89 | 1.74 |

It was a wrong guess that the budget, the limit, a step and the file's growth bound a payload file. Three of the last four plans exceeded that sum, by up to 25%.
In the last, a sender's file took 446 MB, 1.7 times its 269 MB without the growth. An interpreted build with slowed syncs stayed at 312 MB, with at most 283 MB allocated.
Fragmentation by small, frequent releases is the likely cause, but was not shown. The factor of 2 for it is the one measured part of the payloads' bound.

The bound is loose without budgets, because any transit node may hold all traffic. It is not used for the warning, which every large plan would get.

The lower bound refused runs that fit. It counted submissions that exceed their source's budget, local deliveries, and listed rows with the longest lifetime of their list.
