# The critical path of node processes

**Problem.** A `campaign` on node processes was estimated at 1,500 s, against a target of 600 s, with 85% of 32 cores idle. In a
1,000-node week, a third of the cores were idle while granted nodes waited for one ([time-budget](time-budget.md)).

All figures are from eight cores of a Xeon VM whose other cores were busy, with virtual payloads. The builds ignored the machine's
load, so that slots stayed open. The same events took up to 30% longer from one run to the next, so variants are also compared by
their *ratio*: the replay's wall time over the time that all nodes spent in events. A throwaway patch timed each phase of each step.

## The campaign's bound

Two ordinary days of 11 nodes (seed 302) were traced in-process, and scheduled with a core per node and the product's safe times.
A day has 102,000 events, 1.30 s in all, spread evenly over the nodes.

| Schedule | Seconds per day | Steps per day |
|---|---|---|
| True dependencies only, no overhead | 0.45 | |
| Safe times, no overhead | 0.50 | 37,100 |
| The same from each node's earliest *output*, by an approximate oracle | 0.50 | 35,300 |
| Safe times; grant 5 µs, read 10, send 12, step 4 | 0.88 | 37,600 |
| That with the oracle | 0.87 | 35,800 |
| That with a free grant | 0.81 | 37,600 |
| That with a report after 4 events; after each that emits | 0.91; 0.97 | 46,500; 66,500 |

**Longer steps gain nothing.** The chain consists of real replies: block, report, custody signal, report. With these events, 780 days take
at least 350 s, so 300 s needs cheaper or fewer events, or [time segments](campaign.md).

**The coordinator is cheap.** With a core per node (7 nodes), a report became a running grant in a median of 2.7 µs. Computing safe times in the nodes was
therefore not built. The critical path, walked back from the last step, in seconds per day:

| | Events | Read | Send | Report | From a report to the next node | To the same node | Sum |
|---|---|---|---|---|---|---|---|
| Reading after the grant | 0.287 | 0.045 | 0.038 | 0.012 | 0.025 | 0.014 | 0.421 |
| Reading during it (chosen) | 0.276 | 0.031 | 0.037 | 0.012 | 0.021 | 0.016 | 0.393 |

A sender now flags and notifies its receivers with its report. That gains 2% to 3% in the ratio on 11 nodes, and nothing measurable on 250, whose receivers sleep.
Polling for 10 ms instead of 1 ms gained nothing (ratios 0.70 to 0.72 against 0.68 to 0.69), though no core was spare.
Reporting *before* the send would hide up to 9% more. It was not built: a receiver would need a count of the messages that are still being written.

**The estimate of 1,500 s was wrong.** It scaled up 39 days, of which the conjunction and its backlog are half, and a whole campaign has only one.
With [checkpoints in place of frame logs](global-checkpoints.md), cheaper events and a profile-guided build, 260 days of 10 nodes (seed 311) took 201 s:
2.4 s until the fork, 0.70 s per ordinary day, about 9 s more for the conjunction, and 7.6 s after the replay. That extrapolates to about 580 s; 780 days were not run.

In a conjunction, `_encode_restrictions` had 42% of the samples. NumPy now sorts long lists; the gain was not measured by itself, and is at most 2% of a campaign.

## A bound node behind another task

For a tenth of a 1,000-node replay, no node ran an event, in gaps of 0.2 to 5 ms. `perf` showed six idle cores in those gaps, and
a prefetcher or a store's thread on the seventh. A granted node had been bound to that core, so the kernel could not move it, and all others waited for it.

| Option | Verdict |
|---|---|
| `SCHED_IDLE` for background tasks | Rejected on paper: each node has its own autogroup, and a store's thread holds the interpreter lock at times. |
| Confining them to the spare cores | Rejected on paper: real payloads and the export need all cores, and it covers no kernel thread or other program. |
| The coordinator requeues an owner that has not started, and blocks its slot (chosen) | It covers any task, for 40 lines. |

| Replay of six hours of `multihomed`, alternating | Without | With |
|---|---|---|
| 1,000 nodes | 21.2, 21.0, 20.8 s | 18.7, 18.2, 17.9 s |
| 250 nodes | 6.4, 5.9 s | 5.2, 5.0 s |

| Ratio on 250 nodes, two runs each | |
|---|---|
| Without | 0.348, 0.342 |
| A timeout of 80 µs, and blocked for 1 ms | 0.306, 0.308 |
| A timeout of 35 µs, which a halted core exceeds | 0.325, 0.324 |
| Blocked for 0.3 ms (chosen, with a timeout of 100 µs) | 0.300, 0.295 |
| The coordinator polls for 5 ms, not 0.2 (1 ms chosen) | 0.295, 0.298 |
| Owners poll for 1 ms, not 0.15 | 0.302, 0.307 |

This stall may be why [30 slots lost to 28](wake-ups.md); neither that nor the gain was measured on 32 cores.

A step of 1,000 nodes now has 62 µs of events, 11 of reading, 8 of sending and 3 of reporting; the rest of its 136 µs is dispatch, polling, commits and page discards.
A pass of the coordinator takes 12 µs. Unsigned indexes and local names took its loops over all nodes from 6.8 to 5.1 µs.

## Start-up and the audit's tail

Both profiles are flat, and neither was cut by much. Seconds on 1,000 nodes of `multihomed`:

| | Six hours | A week |
|---|---|---|
| Imports | 0.7 | 1.1 |
| Contact files and their checks | 0.2 | 2.4 |
| The list of 9,200 flows | 1.1 | 1.6 |
| Routing tables and fragment sizes | 1.2 | 2.9 |
| Preflight and writing the input | 0.3 | 1.2 |
| The supervisor's caches and heap template | 1.2 | |
| CPU time of all nodes until they run: stores and state; page discards | 16; 10 | |

Converting each scalar and endpoint once, and finding flows' lines without those of their keys, took loading six hours from 1.16 to 0.78 s.
A tighter comparison loop did not speed up a page discard (7 ms), and was reverted.

After the replay, a plan day costs 90 CPU seconds of export and local audit and 20 across nodes, so a week's 25 s are 32 busy cores. Of the 90, reading the stores takes
25%, writing evidence 16%, Parquet 14% and the checks 20%. Reading each store once would save an estimated 15%, and zstd level -5 for the evidence 4%, for 28% more disk.
Together that is under 1% of a week, so neither was built. Halcyon's tail took 1.3 s with four workers or eight.
