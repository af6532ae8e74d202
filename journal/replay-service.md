# One replay service, with speculative replays and disposable workers

## Problem

`tune` and `sweep` had pools, hosts and a log of trials. The search for causes had its own sequential replays, meter and kind of change,
so a run that replays in 10 s got about six replays in its minute, on any number of cores. One killed worker ended a sweep, one paused worker
blocked it for ever, and one unreachable host prevented its start.

## Design

`lighttime.replay` lies below `analysis`, because the documented `list_findings` replays. Hosts, node processes and the models of ION and HDTN
are passed in from `tuner/trials`. A cause is tested as a `Change` with `relaxations`, and a trial can return each submission's delivery time.

The search for causes stays sequential. While it waits for one replay, idle workers run the ones that it will probably need
(`analysis/explain/predictions.py`). A prediction affects no decision, so a finished search states the same on any number of cores. When the
budget ends, the search goes on with the replays that have finished, but skips no stage: capacity must not be named before routing is tested.

| Option | Result |
|---|---|
| Split each stage into as many parts as there are cores | Not built. The stated causes would depend on the machine. |
| **Speculative replays** | Chosen; see below. |
| Only the trial log, without the saved conclusions | Not built. Each `explain` would continue a search that its budget had ended, take another minute and disagree with `report`. |

## Results

Replays for which the search waits, if all take equally long, on the plans with a search among 30 seeds from 3000 of `verification.shown_causes`:

| Workers | 1 | 4 | 8 | 32 |
|---|---|---|---|---|
| `passes`, 20 plans | 277 | 112 | 82 | 71 |
| `relays`, 18 plans | 85 | 35 | 31 | 31 |

On those 60 plans, four workers gave the same text as the sequential code. Seeds 2000 to 2039 of all three kinds have no false cause, and 99.7% to
100% of their lost bytes have one.

Wall time of `report`, compiled, alternating, with a load average near 50 on 32 cores:

| Run | 0.4.0 | Sequential causes | Now |
|---|---|---|---|
| `short-contact` | 44, 37, 36 s | 9.5, 8.4, 9.4 s | 5.2, 5.4, 4.7 s |
| A Halcyon week without misses, which needs no replay | 4.9, 6.0, 4.4 s | 4.6, 4.4, 4.0 s | The same code |

About 1.2 s of the gain is the workers' imports, which now overlap those of the command. A Halcyon week at 1.6 times the load takes its whole
budget either way. On 16 cores, the sequential search left 45% of its loss without a cause and named one location; this one left at most 2% and named eight, from 66
replays (one run each). Its log took 27 MB.

**The source did not shrink.** It grew by about 900 lines, where a reduction of 1,200 had been estimated. That estimate counted heuristic diagnosis, which
[was already gone](shown-causes.md). What remained of the second path was a meter and a loop; predictions and fault tolerance are new.
The searches of `report` and `tune` for remedies share the runner, the ranking and the reduction, but remain two searches.

## Workers

| Option | Result |
|---|---|
| `ProcessPoolExecutor`, replaced when it breaks | Not kept. One death loses all running trials, and one task cannot be ended. Its workers run the caller's script again, which released programs that call `list_findings` do not expect. |
| loky | Not tried. It also breaks as a whole, and each worker spends 1 s on imports. |
| **A fork server of the package, and one socket per worker** | Chosen. Scripts need no `__main__` guard, and a worker gets the scenario once. |

A local or remote process without CPU time for 15 s is killed, which also works with one worker. A heartbeat thread would not do: compiled code
holds the interpreter lock for long. Only trials on hosts and executors are duplicated, because a copy on the same machine is no faster.

## What failed

- **Equal arguments for a duplicate.** Dask identifies a call by its arguments, and would have attached the copy to the stalled one. Each call has an index.
- **Halving the concurrency after a trial's second lost worker,** on the guess that memory was short. Ten random signals then made a sweep take 180 s instead of 60 s. It now takes four.
- **Counting a dying fork server against the trial.** It used up the eight attempts within a millisecond.
- **Stopping at the first replay that did not fit the budget.** That discarded the speculative replays that had finished.
