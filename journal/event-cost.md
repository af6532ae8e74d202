# The cost of an event

**Problem.** The target was half of 0.4.0's CPU time for an in-process trial. An event took 10 to 14 µs on Halcyon, and 54
to 85 µs at 1,000 nodes. **The target is missed:** the changes give 1.2x to 1.4x at 1,000 nodes, 1.01x to 1.04x on
Halcyon, and nothing measurable on node processes.

**Method.** Compiled builds with CPython 3.11.7, on a 32-core EPYC VM at load averages of 75 to 95. It has no hardware
counters, so figures are CPU seconds. The variants of a run advanced in turn, one step of the trial each, which
exposes all to the same load but also cools their caches. A trial includes building the nodes, loading the kernels, the
outcome meter and the final collection. The 1,000-node trials cover only the first plan hour or less. Seed 7; three runs.
Every change left the ledgers of all four plans identical.

## Each change by itself

| Cumulative | Halcyon, a week | Gain | `multihomed`, 1 h | Gain |
|---|---|---|---|---|
| Before (58ab072) | 10.77, 10.73, 10.56 | | 25.8, 26.0, 25.3 | |
| Closed-form sizes | 10.72, 10.54, 10.43 | 1.01 | 23.2, 22.5, 23.1 | 1.12 |
| One storage account per class | 9.99, 10.02, 9.91 | 1.06 | 22.6, 21.8, 21.2 | 1.05 |
| Collector thresholds for the whole replay | 10.00, 10.03, 9.76 | None | 21.7, 21.0, 20.5 | 1.04 |
| Heap in huge pages, from 200 nodes | Not used | | 19.3, 20.2, 20.2 | 1.06 |

From the accounts on, that build also had a shared workspace for cost tables (see below), which is about 0.015 of their 1.05.

- **Sizes.** `measure_bundle` cached a real encoding per node and triple of endpoints. Among 1,000 nodes most
  headers missed, and cbor2 took 8% of the time. The formula has no cache; a test compares it with the encoder.
- **Accounts.** An admission looked its class up in as many as nine dictionaries, with a newly boxed key each time. It now makes one lookup.
- **Collector.** The driver raised the thresholds only inside `run_until`, so a collection followed nearly every step.
  Disabling the collector gained 1.05 in the event loop, but crashes and plugins leave cycles. A threshold counts allocations less
  deallocations, so a high one has nearly the same effect and still bounds the garbage. With 1,500 crashes of one node, at
  most about 150 incarnations awaited collection. Node processes already had such thresholds, and the collector is not
  among the 40 top symbols of their profile.
- **Huge pages.** `MADV_COLLAPSE` (Linux 6.1) is applied to anonymous pages that are at least 90% resident, whenever the process has
  grown by 5%. The resident size stays the same. A forked trial worker thereby gets private copies of the heap pages that it shared
  with the fork server. Node processes do not use it: [node-memory](node-memory.md) found 2 to 3 GB for 5%.

## All changes

| Trial | 0.4.0 | 58ab072 | Now |
|---|---|---|---|
| Halcyon, a week | 8.28, 8.49, 8.72 | 8.45, 8.70, 8.84 | 8.07, 8.43, 8.35 |
| `multihomed`, 1 h | 23.5, 24.3, 25.0 | 24.8, 23.9, 23.6 | 18.7, 18.3, 18.7 |
| `mars-relay`, 45 min | 24.4, 25.5, 25.5 | 25.2, 24.1, 25.0 | 18.7, 18.5, 19.5 |
| `constellation`, 30 min | 41.9, 42.4, 43.6 | 43.6, 43.7, 42.9 | 29.9, 30.5, 30.9 |

58ab072 takes 1% to 6% more than 0.4.0 on Halcyon, although its event loop does not. The meter of missed traffic explains one point.

Two hours of a 300-node `constellation` on node processes, both builds at once on four cores, took 86, 91 and 81 s of CPU
before, and 84, 88 and 92 s after, with equal digests. That includes start-up, polling and the audit.

## The build

mypyc's part took 70 CPU seconds, and 48 with `gc.freeze` before exit; `gc.disable` on top of that gained nothing. The modules'
small extensions took 18 s one after another, and are now built in parallel. With six compiler processes, single installations
under varying load took 134 s before, and 107 to 179 s after.

## What failed

These are two runs each of the event loop alone, unless stated.

| Attempt | Result |
|---|---|
| `-flto -fno-semantic-interposition -fno-plt` | 1.00 to 1.02. `CPyList_GetItem` has 3% to 4% of the samples, but they are cache misses, not calls. |
| `PyMem_SetAllocator` with one last-in, first-out list per size and no pool headers, prototyped in C | 1.04 to 1.07 on Halcyon; 1.00 to 1.06 on `multihomed` with huge pages. It never returns memory, and would have to be a Numba function that outlives the interpreter. |
| Code in huge pages, in-process (one run) | None |
| Timers instead of `heapq` for the flows' next submissions, with `get` instead of `pop` in `StorageCredit` | 2% slower on Halcyon in three trials, and no change on `multihomed`, although the profile had promised 2% |
| One workspace for all builds of cost tables in a process | About 1.5% by the profile. After a plan update, every node process has a private ring, and would keep megabytes. |

Not tried: jemalloc, which needs `LD_PRELOAD` and a library that pip does not install.
[profile-guided-build.md](profile-guided-build.md) has the later changes.

## What remains

The same code takes four times as long per event at 1,000 nodes, where each event finds its node's objects in no cache.
No function has more than 2.5% by itself. Shares before these changes, with callees:

| | Halcyon | `multihomed` |
|---|---|---|
| Routing and planning (`ClassForwarder.drain_work`) | 14% | 19% |
| Numba kernels, in addition | 0.5% | 8% |
| Serving links: blocks, bursts and frames | 21% | 15% |
| Receiving LTP segments | 13% | 10% |
| Taking custody; applying signals | 8%; 7% | 6%; 6% |
| Across those: creating, growing and freeing lists | 9% | 6% |
| Across those: dictionaries | 7% | 8% |

Halving the time therefore needs fewer events or fewer objects per block. The largest local items:

| Item | Share | Possible change |
|---|---|---|
| Range lists of boxed integers (`ranges.py`) | 4% of Halcyon | `vec[i64]` |
| `ClassPlan.allocate_routes` | 9% of `multihomed` | Reuse a route across the classes of a destination |
| `GraphWindow.__init__` | 1.3% to 1.6% | A row per window; its fields are now in eight cache lines |
| `Forwarder.drain_work` | 0.7% to 1.5% | mypyc compiles `next(iter(...))` and `dict.pop` as generic calls |
| `PlannedQueue.depends_on` | 1.1% of `multihomed` | An index of the queues by hop, instead of a scan per outage report |
