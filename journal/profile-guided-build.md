# A profile-guided build, and what else an event can lose

**Problem.** After [the first changes](event-cost.md), an in-process trial was 1.0 to 1.4 times as fast as 0.4.0, and the
target was 2. **It is still missed:** 1.2x on Halcyon, and 1.5x to 1.9x at 1,000 nodes. No ledger changed.

**Method.** Compiled builds with GCC 12 and CPython 3.11.7, on a 32-core Xeon VM at load averages of 40 to 400. Figures are CPU
seconds. Processes on different cores differed by up to 7% with the same code, so smaller gains are uncertain.

## Whole trials

Seeds 11 to 13, which were not used for development. The builds of a seed ran at the same time. The 1,000-node plans have
72 minutes of traffic. "After" is 793b6307.

| Plan | 0.4.0 | Before (b0058312) | After | Against 0.4.0 |
|---|---|---|---|---|
| Halcyon, a week | 10.1, 7.2, 8.7 | 10.1, 7.3, 8.7 | 8.3, 6.0, 6.9 | 1.21 to 1.26 |
| `multihomed` | 29.2, 47.3, 52.8 | 22.1, 31.1, 34.5 | 18.1, 26.7, 29.4 | 1.62 to 1.80 |
| `mars-relay` | 40.5, 52.4, 47.2 | | 26.5, 34.6, 29.6 | 1.51 to 1.59 |
| `constellation` | 80.7, 95.5, 77.0 | | 43.0, 50.7, 45.5 | 1.69 to 1.88 |

## Each change by itself

The event loop of seed 7, for a week of Halcyon and 24 to 30 plan minutes of the others. The builds advanced in turn on one core; one run.

| Cumulative | Halcyon | `multihomed` | `mars-relay` |
|---|---|---|---|
| Before | 5.72 | 7.00 | 9.31 |
| Free lists for the LTP classes | 5.68 | 7.04 | 9.54 |
| Shared search tables; no list or dictionary for a single link, sender or class | 5.39 | 6.73 | 8.91 |
| The profile, a filter for outage scans, and more free lists | 4.61 | 5.92 | 8.43 |
| Prefetches in the search, one workspace for cost tables, and routes without a GC header | 4.58 | 5.95 | 7.26 |

- **The profile** by itself gave 1.20 and 1.14 on Halcyon, and 1.09 and 1.07 on `multihomed`; without link-time optimization,
  1.10 and 1.04. mypyc tests a tag in every integer operation and a result after every call, and GCC has to guess
  which side is hot. Those runs were trained on the same seed. The build's own workload has other plans, and gains as much.
- **Its price** is a second compilation, of which the instrumented one takes 410 CPU seconds. An installation takes 880 CPU seconds, about twice as
  many as before, and took 129 s on 32 loaded cores. It is therefore the default only from eight cores. The workload runs no node process, so their own code is
  optimized as before (`-fprofile-partial-training`).
- **Free lists** of one instance (`free_list_len`) gained nothing without the profile, although allocating and freeing instances had 7% of the samples. With
  it, 38 classes gain 2% on Halcyon (four pairs) and 3% on `multihomed` (two pairs), which is near the noise.
- **Shared search tables.** Each node had its own array views and 16 kB of labels, which every search cleared and found in no cache.
- **Prefetches.** Over 40% of the search kernel's samples on `mars-relay` followed loads from the cost table and the "windows" table.
  Prefetching the rows that a label is about to scan cut the kernel's time from 1.29 to 1.01 s there, and from 0.57 to 0.55 s on `constellation`.
- **The workspace** saves page faults: a table of `multihomed` takes 484 µs instead of 580, or about 1% of a trial.
- Those two explain only a third of the last gain on `mars-relay`. That period had a collection of 8% of its time, which fewer tracked objects have probably moved.

## What failed

| Attempt | Result |
|---|---|
| Reading a window's fields through a flat `memoryview` | 1.4% to 2.6% of the samples, against 1.6% to 2.0%. The time is cache misses, which one NumPy call overlaps. |
| Prefetching a whole cost table before each search | No better on `mars-relay`, and 21% slower on `constellation` |
| Prefetching a node's and a neighbor's permanent objects before each event, 175 or 300 cache lines, from a list of addresses | 1.00 to 1.04, in random alternation within one process |
| Integers without tags or overflow checks, by editing the generated C | 1.17 on Halcyon and 1.10 on `multihomed`, without the profile. That bounds a conversion of the core to `i64`, whose overflows would be silent. |
| No test for negative indexes in the kernels, by patching Numba | Up to 9% of the kernels' time. It has no option for that. |

## Not built

**Reusing more routes.** Unrestricted searches were logged for 20 to 30 plan minutes. Few repeat the node's previous result for that
destination, in any class; in most, a window of the previous route has ended. Shares of the whole time, in the search kernel:

| The previous route to that destination | `multihomed` | `mars-relay` | `constellation` |
|---|---|---|---|
| Is found again | 1.2% | 3.1% | 1.1% |
| Is open, but another is found | 0.2% | 2.1% | 0.3% |
| Has a window that has ended | 2.9% | 6.1% | 6.5% |
| Does not exist | 0.6% | 1.8% | 3.0% |

Perfect reuse would thus save 1% to 3% in the kernel, plus its call, and real reuse would change routes.

**Folding events.** By the profile, what is common to all events (two heaps, the driver and `finish_event`) is about an eighth
of Halcyon's time, so removing one of a block's 5.7 events saves about 2%. Radiating all reports and acknowledgements takes 3.9%.
Their segments need airtime and ledger rows in any case. A report must also wake its receiver, whose acknowledgement takes airtime; that
acknowledgement already wakes no process. These are estimates.

## What binds

No compiled function has over 2.5% of the time. Before the profile, on Halcyon, half of the time is in compiled code and a
third in the interpreter's lists, dictionaries and allocator. At 1,000 nodes the kernels add 11% to 22%. Removing a
share of the profile usually gains less than that share, because the next access takes the same cache miss. Another factor of 1.6 on
Halcyon needs fewer blocks, or a core without Python objects.
