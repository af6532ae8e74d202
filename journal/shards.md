# Shards

**Problem.** A trial of a 1,000-node week takes 3,000 to 5,000 CPU seconds on one core, and over 4 GB. `tune`
therefore ran such trials one at a time on node processes, at three times the CPU time, and validated almost nothing.

Figures are single runs of `benchmarks/shards.py`, compiled, on the first two plan hours of 1,000 nodes (seed 4901).
Ledgers were equal in all of them, and in 120 random small scenarios with lookaheads from 1 µs to 7 s.

## Roofline

From a trace of each event's time in plan hour 2, as speed-ups over one process:

| Bound | `multihomed` | `mars-relay` |
|---|---|---|
| The busiest node | 18 | 12 |
| True dependencies only, 8 and 32 shards | 4.9, 9.6 | 4.7, 8.6 |
| Rounds of one lookahead, 8 and 32 shards | 3.7, 5.4 | 3.5, 4.8 |
| The same without events over 0.3 ms | 4.8, 8.9 | 4.6, 8.1 |

Most rounds wait for one hub, so the hubs bind, not the barrier. Assigning nodes by their measured load instead of
the placement's forecast would gain 2% on `multihomed`, 0% on `constellation` and 4% to 12% on `mars-relay`, so nodes do not move.

## Synchronization

Plan seconds per wall second on 32 idle cores. `experiments/shard_modes.patch` has the variants, for commit 1a0bc1bc.

| Jobs | Variant | `multihomed` | `constellation` | `mars-relay` |
|---|---|---|---|---|
| 32 | A plain barrier | 270 (disturbed) | 615 | 496 |
| 32 | Safe events while waiting | 957 | 788 | 834 |
| 24 | The same | 1,118 | 893 | 951 |
| 16 | The same | 1,133 | 878 | 905 |
| 8 | The same | 961 | 621 | 833 |
| 16 | Each due node runs to its safe time | 1,052 | 756 | 837 |
| 8 | The same | 926 | 552 | 810 |

One process reached 184x on `multihomed`, on another, loaded machine. Shards wait 25% to 37% of the time at 8 jobs, and 37% to
54% at 16. A fifth to a third of the events run early. Only a shard that waits searches for safe times, so the slowest never does.
More than 16 jobs gained nothing, which set the default limit. The 25 nodes per job rest on one uncompiled 60-node plan, which four jobs ran 2.8 times faster.

We expected longer runs of one node to save cache misses. In one process, safe times gave 25.9 and 46.3 CPU seconds
against 24.8 and 45.6 without, presumably because a node is seldom more than one lookahead from an active neighbor.

In those runs, safe times came from the previous round's records, in which all due nodes still look unfinished. A waiting
shard now takes each record and its frames on arrival, and searches again. The early share rose from 10-21% to 32-41%.
Seconds for 45 plan minutes with 8 jobs, alternating on a heavily loaded machine:

| Safe times from | `constellation` | `multihomed` |
|---|---|---|
| The previous round | 5.3, 6.0, 6.4 | 3.1, 7.1, 6.0 |
| The records that are there when the shard has no safe event | 5.5, 10.6, 5.8 | 3.4, 4.8, 4.1 |
| The same, and again at each arrival (chosen) | 4.2, 6.3, 5.2 | 3.6, 4.0, 3.0 |

Shards without any rounds were not built. The trace bounds their gain over a plain barrier at 1.3 for 8 shards and 1.8
for 32, with knowledge that no lookahead has, and the early events already take a part of that.

One job in eight builds cost tables ahead of time. On a loaded machine, one such process beside six shards took 9.3 s to 6.3 s.

## Polling

The first version polled for 2 ms, and only while it was seldom preempted. On a VM with 12% to 20% of stolen time,
32 jobs reached 309x with the shards mostly asleep. The likely cause is that waking 28 halted cores takes longer than 2 ms, so each
sleep causes the next. Shards now poll for 30 ms, and stop for a growing period while they spend a quarter of
their time in the run queue. That VM was not measured again. Eight jobs on two cores take 1.3 times the CPU time of one job.

## Processes

| Question | Choice and reason |
|---|---|
| Forking the caller | No: a notebook has threads. A new interpreter forks the shards, which costs 1.1 to 1.8 s. |
| Mailboxes | Files in memory, with `pwrite` and `pread`. A round's real payloads have no size limit, and no writer waits for a reader. |
| Ledger rows | The caller gets them one step late, and folds them meanwhile. That is 4% of the CPU time. |

## Cores per trial

A shard's efficiency falls with their number, so a trial gets the fewest cores with which it ends in time, or
those that would be idle. A trial that times out is lost entirely, so the margin on its estimate is 2.5 after a prefix, 1.5 once
the confirming run has given the number of bursts, and 1.25 after a whole trial.

We guessed that two shards per core would fill each other's waits. Two trials on six loaded cores took 25 and 27 s with six
shards each, and 18 and 21 s with three.

Node processes remain for the first corrections, because the run that is on time is also the confirmation; a trial
on shards before it would double the wait. Only the start is first probed on shards. On 300 nodes and six cores, that
found its misses after 8 s. A confirmation in 400 s is out of reach while one run of the week takes 450 to 660 s.

## A campaign

Ten nodes gain nothing from shards, and a trial of 780 days took an estimated 24 minutes on a loaded machine. Within a
smaller budget, `tune` reports the submissions that were due in the replayed part. In 150 s, that part was 47 days for a
start with lifetimes of 30 minutes, which missed 957,000 submissions, and 76 days for its correction, which missed none.
