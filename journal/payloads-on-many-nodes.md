# Real payloads on 1,000 nodes

## Problem

A day of 1,000 nodes took 130 s with real payloads against 39 s with virtual ones on an independent lunar plan, and 145 s against 71 s on `multihomed`.
The target is the virtual time plus 1.5 times the disk's floor. That plan was not available, so `benchmarks/lunar_plan.py` writes a similar one. It stores
about 190 kB per grant, and `multihomed` 16 kB.

## Where the time went (25340c81)

`benchmarks/time_budget.py`, seed 11, one run each on 32 cores **shared with other work, at a load average of 70 to 140**.

| | Lunar, 5 h | `multihomed`, 8 h |
|---|---|---|
| Wall time, s | 32.4 | 43.5 |
| Written, GB; at 3.7 GB/s, s | 27; 7.4 | 19; 5.2 |
| Started: half, 90%, last | 4.0, 4.2, 4.4 | 6.0, 6.5, 6.5 |
| Replayed | 25.9, 25.9, 25.9 | 36.8, 36.8, 36.8 |
| Closed | 28.5, 29.2, 30.2 | 39.3, 39.6, 39.8 |
| Cores in the replay: user, kernel, disk, idle | 23%, 13%, 25%, 38% | 38%, 13%, 13%, 36% |
| Furthest behind | One station, 24% | Three roots, 39% |
| CPU of the busiest node: real, virtual, s | 8, 1 | 14, 7 |
| Payload files; the largest, GB | 14.2; 1.7 | 7.4; 0.55 |

The kernel stacks of blocked threads were sampled about 120 times in 10 s of each replay.

| Suspect | Finding |
|---|---|
| New blocks and pages | **The main cause.** An extent was reused only after two periods of 4 s and a sync, so half of the lunar plan's bytes went to new space. A write there costs 1.0 to 1.3 s/GB of CPU instead of 0.3, and the disk takes it more slowly. |
| Holes at the end | 3 to 4 s in `blkdev_issue_discard`, for the same space |
| A thousand syncs at once | On average 115 threads waited in `wbt_wait`, the disk's queue, in the lunar plan. |
| Locked pages | Writeback holds a page's lock during that wait. In both plans, 0.13 main threads on average waited for one in `ext4_da_write_begin`, and all nodes wait for any one. |
| Allocation, reads before writes or of evicted pages, dirty throttling | In no sample of a main thread. This file system has no journal, and the disk needs no stable pages. |

At the roots of `multihomed`, `perf` has 6.7% of the samples in `pwritev`, 6.4% in `recv`, 5.2% in `pread`, 2.5% in syncs and 2.4% in `memmove` and `memcmp`.
The rest of the doubled CPU time is the bookkeeping of extents and locations, in which no function has over 0.5%.

## Changes

- **Syncs by size.** A node that has released 32 MB, or 2 MB per neighbor, within a period commits and asks its unsynced neighbors to sync. It confirms
  the releases as soon as it sees those syncs, and does not pause. A node that was asked polls its sync at growing intervals instead of every 2 ms.
- **A limit on writeback.** On a host with over 48 nodes, eight at a time pass their payload pages to the disk. The `fdatasync` that follows is outside the
  limit, so that flushes still merge. Under load, 0.04 main threads then waited for a page's lock, instead of 0.13.
- **[Threads and streams](#threads-for-large-transfers)** for more than 32 nodes, if the transfers are large.

## Measurements

Two idle 32-core VMs, whose floors were 3.7 and 3.6 GB/s. Each had one build without a profile, in which variables selected the variants. All variants had the slabs and the
growing polls, and all but "Neither" had the deferred work below. Each figure is one run in wall seconds; **equal runs differ by up to 15%.**

| Variant | Lunar, 8 h | `multihomed`, 8 h | Halcyon, 2 days | Lunar, 6 h (seed 111) | `multihomed`, 6 h (seed 111) | Halcyon, 2 days |
|---|---|---|---|---|---|---|
| Virtual payloads | 13.7 | 34.1 | | | 26.5 | |
| Neither change | 73.1, 62.5 | 55.5 | 24.8, 26.2 | | | 25.9 |
| Only the limit | 69.2 | 40.2 | | | 38.0, 37.8 | 25.7 |
| Only syncs by size | 46.1 | 44.6 | | 29.1 | | |
| Both | 43.4 | 47.2 | 25.2 | 29.7, 30.4 | 39.2, 34.1 | 21.7 |
| Both, without deferred work (kept) | | 43.0 | | | 35.6, 33.3 | |

Syncs by size reduce the files of `multihomed` from 8.5 to 6.0 GB, and the largest from 0.53 to 0.22 GB. The limit's own gain is small: the lunar replay took 35.2 s against 40.8 s,
and 23.0 s against 23.6 s, while the cores' share of disk waits fell from 38% to 21% and from 28% to 17%. On `multihomed`, neither change's own gain exceeds the noise.

## What did not help

The first three are in `experiments/deferred_payload_work.patch`.

| Option | Result |
|---|---|
| Write and verify after the report, while the node would wait anyway | We expected 8% on `multihomed`. Its replay took 38.6, 34.2 and 26.4 s against 36.1, 29.7 and 26.9 s without. |
| Free an extent at the time of its last release, instead of its commit's | With the prompt confirmation, 10.0 and 10.5 GB of lunar files against 11.2 GB, in the same time. Not worth a subtler custody rule. |
| Slabs of up to 1 MB, for adjacent writes | Never measured alone, so not kept. |
| A third of the request size; half of the period | 8.4 and 8.9 GB of files; the replay took 22.9 and 22.2 s against 23.0 s, with 3% to 8% more CPU time. |
| [Threads and streams](payload-mover.md) on `multihomed` | A grant took 343 µs against 256 to 303 µs, under load. |

## Threads for large transfers

Each byte of the lunar plan passes an orbiter, the one station in view and a center. They run in turn, and each spends 1.5 to 1.8 s per GB, so their times add up.
Threads overlap these hops. A short run understates the gain, because new space is a larger part of it.

| Lunar plan, the replay's end; the whole run, s | Bytes in frames | On threads |
|---|---|---|
| 8 h, idle VM | 35.2; 43.4 | 31.5; 42.3 |
| 14 h, alternating, load average 60 to 160 | 70.2, 66.3; 78.6, 73.2 | 55.2, 51.7; 62.2, 60.5 |

They cost 2.7 to 4.8 GB of memory, since a process with threads discards no pages, and a thread per used link. So a run takes them only if its mean range of submissions
exceeds 64 kB, and they need at most a quarter of the machine's memory and tasks. The lunar plan has 80 kB per submission and `multihomed` 9 kB; the crossover between them was not measured.

## What binds now

One run each, without a profile. Seed 111 ran on an idle VM, with the bytes in the frames. Seed 112 ran at 40e2076a on the shared machine, at a load average of 50 to 70, so its cores include other work.

| Plan (seed) | Wall, s | Replayed; closed, s | Cores: user, kernel, disk, idle | Busiest nodes, CPU s | Written; files, GB |
|---|---|---|---|---|---|
| Lunar day (111), virtual | 21.9 | 18.3; 18.8 | 28%, 11%, 0%, 61% | Orbiters, 3 each | 0.7 |
| Real, in frames | 114.4 | 106.8; 111.9 | 8%, 7%, 22%, 62% | Two centers, 17 each; stations, 14 each | 123; 12.9 |
| Lunar day (112), virtual | 22.5 | 19.1; 19.8 | 43%, 12%, 0%, 45% | Orbiters, 2 each | 0.9 |
| Real, on threads | 75.3 | 67.2; 72.8 | 34%, 11%, 37%, 18% | Two centers, 15 each; stations, 13 each | 127; 16.3 |
| `multihomed`, 6 h (111), real | 33.3 | 26.9; 30.0 | 36%, 15%, 8%, 40% | Two roots, 10 each (virtual: 7) | 17.8; 6.1 |

With the idle VM's floor of 3.6 GB/s, the lunar day's target is 22.5 + 1.5 × 35 = 75 s, which that one run reaches. The station in view is furthest behind for 62% of the replay, and the disk
takes 2.0 GB/s, as it does for nine Halcyon nodes; the floor is that of eight files with few syncs. The 16 GB of files are still new space once, and returning them takes 5 s.

Six hours of `multihomed` are at their target of 26.5 + 1.5 × 4.7 = 33.5 s, or up to 6% above it. The fixed start-up flatters a short run; its day took 182 s against 137 s virtual at a load average of 70 to 200, which shows no ratio, and no week was run.
The roots' CPU time binds it, which real payloads raise by half or more.

## The Halcyon week

It took 62.7 s (62.0 to 64.9) at aabbd0fe and [67.4 s (58.0 to 70.0)](cost-of-0.6.0.md) at 1c09ae34. The differences of their payload code only handle errors, and add no call
per block. The ranges overlap, and two days of one build took 24.8 to 26.2 s above, so no loss is shown. With the bytes in the frames, two days took 23.6 s and 66 CPU seconds instead of 48 to 55.

## A new seed on the idle machine

A lunar day, seed 601, with 121.5 GB stored. Profile-guided builds alternated, d3aa8d4f first. All runs had one digest, and delivered everything.

| | aabbd0fe | d3aa8d4f |
|---|---|---|
| Real payloads, s | 169.1, 163.1, 166.2 | 107.5, 111.1, 104.8 |
| Virtual payloads, s | 23.9, 20.5, 21.4 | 20.8, 21.8, 19.7 |
| The disk's floor, s | 30.2, 31.6, 33.1 | 23.3, 35.6, 32.1 |
| Peak memory with real payloads, GB | 4.7 to 4.9 | 9.8 |
| Halcyon week, real payloads, s | 62.3, 64.9, 71.7 | 62.1, 71.5, 72.3 |

**The target of about 69 s is missed** on this seed, unlike in the single run above. What binds here was not measured, and no week was run.
