# Costs that grew faster than the work

An independent test found eight inputs whose time was quadratic, or whose memory had no bound. The target was at most 12 times the time at ten times
the size, with the same results.

## Figures

`benchmarks/scaling.py`: CPU seconds of the whole command on one core, and the peak of its largest process. These are single runs at a load average of
50 to 290 on 32 cores, and were not alternated, so differences below 30% mean nothing. Only 0.6.0 had a profile-guided build. The last column includes
1 to 2 s of start-up.

| Case | Sizes | 0.6.0 | Now | Ratio now |
|---|---|---|---|---|
| `sessions` | 40,000; 400,000 | 4.3; 155 s | 3.1; 29.5 s | 9.5 |
| `crashes`, of each of two nodes | 1,000; 4,000; 10,000 | 5.4; 47 s; not run | 2.7; 6.2; 14.6 s | 5.4 |
| `report` | 3; 30 million | 3.7; 14.1 s, and 0.9; 4.5 GB | 3.9; 4.6 s, and 0.6; 0.4 GB | 1.2 |
| `rules` | 10,000; 30,000; 100,000 | 7.1; 55 s; not run | 1.9; 2.2; 3.7 s | 1.9 |
| `sweep` | 500; 5,000 | 2.7; 15.5 s | 2.0; 4.5 s | 2.3 |
| `changes` | 20; 200 | 3.8; 89 s | 2.5; 14.0 s | 5.6 |
| `changes` | 100; 1,000 | Not run | 6.6 s; [unfinished](bugs/open-revisions-repeat-the-past.md) | Missed |
| `changes-acquired` | 10; 50; 100 | 4.9; 37 s, and 0.9; 8.9 GB; not run | 2.6; 6.3; 11.8 s, and 0.5; 0.9; 1.5 GB | 4.5 |
| `changes-drawn` | 10; 50; 100 | 2.2; 9.0 s; not run | 3.1; 5.4; 7.1 s | 2.3 |
| `conversion` | 40,000; 400,000 | 2.6; 25.8 s | 1.7; 14.2 s | 8.4 |
| `backlog` | 0.6; 6 million | 3.7; 24 s, and 0.7; 3.9 GB | 2.1; 14.8 s, and 0.7; 2.2 GB | 7.0 |
| `products` | 0.5; 5 million | Not run; the same code | 2.2; 4.2 s, and 0.5; 1.4 GB | 1.9 |
| Deadline samples with an unused link | 6,400; 64,000 passes | 0.5; 23.8 s | 0.35; 1.3 s | 3.6 |

Wherever both versions ran, the digests, tables and routing tables were equal. The output of `sweep` was not compared. Less its start-up of 1.2 s,
`sessions` grows 15 times, with a heap of 1.9 GB; garbage collection is the largest item of its profile.

Plan updates that repeat the plan, in node processes with virtual payloads; the peak is the proportional set size of all processes:

| Plan | Updates | Peak, 0.6.0; now | Estimate, 0.6.0; now | Disk used; its estimate, 0.6.0; now |
|---|---|---|---|---|
| 200-node `stress`, 6 h | 1 | 1.07; 1.03 GB | 1.35; 1.37 GB | 719; 817; 833 MB |
| | 10 | 1.49; 1.27 GB | 1.35; 1.51 GB | 752; 817; 906 MB |
| Halcyon, 40 days | 3 | 0.40; 0.48 GB | 0.37; 0.47 GB | 61; 51; 109 MB |
| | 30 | 0.84; 0.89 GB | 0.37; 1.17 GB | 174; 51; 494 MB |
| 100 nodes, 4,000 random pairs | 40 | 4.0 GB in the test's report; 1.29 GB | 1.25; 1.51 GB | 454 MB; not run; 532 MB |

Such updates were still planned then; nodes now ignore one that changes nothing. The disk estimate takes 220 B per contact and revision, because the test had measured 195 B. These plans need 67 to 96 B.

## Choices

| Problem | Options | Choice |
|---|---|---|
| Open sessions | A dictionary; free slots in the sorted vector | Free slots. A dictionary boxes each number, and `list_sessions` would have to sort. |
| A holding's ranges and locations | A deque; a tree; unused slots at the front | Unused slots, from 1,024 entries on. Searches need indexing, and short lists keep their code. With 5% loss, ranges that await a repair stay in front, and copying them takes about a tenth of the time at 200,000 bundles. |
| Crashes | A snapshot after each; after 32 commits | The latter. A snapshot costs as much as the backlog, and begins a log segment on disk. |
| Cost tables of revisions | A shared ring for each, as shards had; one for all | One, with the revision in each table's header. Separate rings take up to 256 MiB each, and `control apply` could not add one to forked processes. |
| The union of all revisions | Omit it after a cancellation; cache each prefix; cache one | One. Omitting it changes the ground links if a change edits a later update, and all prefixes double the memory. |
| Pending trials | One ordered dictionary; one for each load | One for each load. When memory limits the workers, one queue is scanned for a lighter trial at each poll. |
| `whatif` on millions of products | Aggregate periodic products; refuse what cannot fit | Refuse. Its result has a row for each product, so its memory is linear: 140 B, plus 110 B per option. |

## Wrong guesses and misses

- **The session map was under half of the cost.** With it alone, 400,000 bundles took 56 s, and the case's script passed. Of that, 38% was still `memmove`, from
  the holding's list of ranges, whose change gave 29.5 s.
- **Testing the current plan first was not enough** for changes. An earlier fix had done that, but the ground links, the antennas and `start` each went through all revisions again.
- **Shared cost tables did not help `control apply`.** With 400 paced `stress` nodes at 10x on two cores (`benchmarks/control_latency.py`), a cancellation
  added 396 MB against 0.6.0's 422 MB, and an outage 439 MB against 402 MB. The cancellation returned after 6.7 s against 4.2 s, in single runs of which only the first shared
  its cores with tests. An outage adds no revision, so that megabyte per node is not cost tables; [live-changes](live-changes.md) attributes it to copied pages. It was not run at 1,000 nodes.
