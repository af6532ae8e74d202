# Retained objects, boxed integers and unread records

**Problem.** Three targets depend on the cost of an event: half of 0.4.0's CPU time per trial, a `campaign` on node processes in 600 s
instead of 679, and `imaging` in 1 MB bundles at three times 0.4.0's speed. **The first is now just met, and the third is met in CPU time.**
The campaign's wall time was not measured here; see [performance](../docs/performance.md).

**Method.** Profile-guided builds on a 32-core EPYC VM without hardware counters, at load averages of 60 to 180. Figures are CPU seconds. The builds of a
row shared one core at the same time. Seed 7 was used for development, and no figure below the next heading is from it unless stated.

## Trials against 0.4.0

| Plan; seeds 21, 22, 23 | 0.4.0 | Before (5bde3e05) | After | Against 0.4.0 |
|---|---|---|---|---|
| Halcyon, a week | 8.07, 7.47, 9.29 | 4.73, 4.35, 5.74 | 3.93, 3.56, 4.63 | 2.05, 2.10, 2.01 |
| `multihomed`, 1,000 nodes, 72 min | 23.6, 33.1, 32.0 | 12.9, 19.1, 17.0 | 11.8, 17.4, 15.8 | 2.00, 1.90, 2.03 |
| The same, 4.8 h (seed 24) | 154 | | 72 | 2.14 |
| `mars-relay`, 4.8 h (seed 24) | 162 | | 77 | 2.09 |

The margin is within the noise: three Halcyon pairs before the third group below (seed 7), run one after another, gave 1.85, 2.87 and 2.14. A tenth of a 72-minute trial is
the garbage collector, mostly to free the nodes at the end. The 4.8 hours of `multihomed` peaked at 1.0 GB instead of 2.1.

## Each group of changes

The event loop of four `campaign` days, with the whole ledger.

| Cumulative | Seeds 21, 22, 23 | Gain |
|---|---|---|
| Before | 3.56, 3.83, 2.77 | |
| Fewer boxed integers, dictionaries and scans | 3.38, 3.61, 2.62 | 1.05 to 1.06 |
| Native products in routing; the profile also trains the frame codec | 3.26, 3.64, 2.67 | 0.98 to 1.04 |
| A closed session keeps four fields; one list of capacities per plan | 3.05, 3.51, 2.47 | 1.04 to 1.08 |

- **The first group** had no item above 1.5% of the profile, and was not timed item by item. Lost segments are a vector, sessions a sorted vector,
  and the forwarder's work lists a linked list. A holding remembers its latest search, and a queue is scanned from its nearer end.
  `2 * period` took 0.8%, because mypyc boxes a factor above 2³⁰.
- **Closed sessions.** To answer a late checkpoint, a receiver kept its last 256 repaired sessions per neighbor, each with its block. The CPU profile
  showed under 1% for that. We found it by counting the objects in a checkpoint, of which they were about 90%. Encoding all 12 nodes took 0.63 s, and now 0.23 s (seed 7).
  The events gain too, probably because a freed object is now still in the cache when it is reused.
- **Capacities.** Each node had its own list of all distinct capacities: a million integers at 1,000 nodes. The 72-minute trials need 115 MB less.
- **Unread records.** A trial without a digest writes only the six kinds of ledger record that its meter reads. A node without a further scripted crash
  also omits its store's holds and releases. A Halcyon trial gained 1.15, of which the event loop explains 1.08 (seed 7).
- **Reports and messages** of node processes. A report is written to a private vector, which the kernel copies, and a step's messages are a list.
  Relative to the events, the samples of reporting fell from 5.6% to 2.5%, and those of reading from 16% to 13%. Sending is mostly its system call.

The ledgers of 1,500 cases of the fault simulation are identical before and after the first two groups, and those of 500 after the third. Two things could
change a rare one: open import sessions are now listed by number instead of by arrival, and a deferred checkpoint ends with its session, even if that is reopened.

## `imaging` in 1 MB bundles

Whole audited commands on 40 node processes and four cores, with 0.82 to 0.86 TB each; CPU time from `perf stat`.

| Seeds 21, 22, 23 | 0.4.0 | After | Gain |
|---|---|---|---|
| CPU, s | 213, 215, 213 | 53, 47, 48 | 4.0 to 4.5 |
| Wall time on shared cores, s | 156, 129, 119 | 63, 68, 34 | 1.9 to 3.5 |

An in-process trial of 1.1 TB took 11 s instead of 135 s before these changes (seed 7), because of [series](transfer-sizes.md#ranges-that-span-fragments). The ledger's records per
fragment remain, since a record has one offset. Writing them takes the nodes about 1% of the CPU time, but the launcher, the export and the audit take half.

## A trial of a long campaign

Seed 11, one run each, before the third group. The peak excludes loading, which reached 1,085 MB for 780 days.

| Days | CPU, s | With the loaded plan, MB | Peak, MB |
|---|---|---|---|
| 78 (before all changes) | 92 | 368 | 414 |
| 260 (before all changes) | 238 | 515 | 563 |
| 780 | 600 | 836 | 882 |

The replay adds 46 to 48 MB at any length, about half of it in the conjunction. 100 samples on 32 cores are four waves, or an estimated 40 minutes.

## What failed

| Attempt, on `campaign` with seed 7 | Result |
|---|---|
| No `-fprofile-partial-training`, so that error paths leave the hot code | 0.99 |
| That without loop unrolling, peeling and alignment | 0.97 |
| Higher inlining limits | 1.01 to 1.02, for twice the compiler's time |
| `-O3` and far higher limits, with the profile of `-O2` | 0.77; the profile probably no longer matched, which `-w` hides |
| Code or heap in huge pages | 0.97 to 0.99 |
| `PYTHONMALLOC=malloc`, also with a large thread cache | 0.89 to 0.92 |

## Real payloads at the roots

Nothing was changed. These are shares of the samples in the main threads of the three roots of a 150-node `multihomed`, of which about a tenth is waiting:

| Work | Share |
|---|---|
| Writing payloads; 6.3 points are the system call | 8% |
| Reading them back and comparing them | 8% |
| Reading them for a frame | 3% |
| Larger messages on the sockets | About 7% |
| Extents and their index | About 6% |

Payloads thus add about half to a root's work, and two thirds of that is system calls and copies. Removing every generic call would save an estimated 5 points.
A 1,000-node day takes twice as long as with virtual payloads, so the roots' own CPU time explains only about half of that difference. The rest needs a profile on an idle machine.

## What binds

No function has over 2.5% of a campaign's events. The interpreter's allocator and collector headers take 12%, and routing about a fifth.
