# Cost per block and per signal

## Problem

In the 1,000-node families a block has about two bundles. It took four frames (first segment, rest,
report, acknowledgement), and its custody signal three. Each frame can wake a process.

## Changes

| Change | Gain by itself |
|---|---|
| A short transmission reserves storage at its checkpoint | One frame per block or repair of several segments |
| Routine signals are green | Two frames and two timers per signal |
| No early commit before a signal | One timer event per signal |
| A report's acknowledgement causes no output, and the report's timer is rounded up to the signal period | The acknowledgement need not wake its receiver |
| Acknowledgements do not interrupt a burst | One burst and two frames per report on a busy link |
| The contact timer stops when a neighbor is idle | One event per used contact |
| An indexed heap, from which cancelled timers are removed | Tuple heaps were 11% of the profile on `mars-relay` |
| The same heap for the inbox | It was 7% on Halcyon, and 17% with fixed timers |
| Ledger rows through `librt` | 0.50 to 0.14 µs per row; 12% to 4% of Halcyon's profile |
| Cached contacts on long-delay links | 6% to 4% |
| `i64` products for airtime | mypyc boxes a product with a factor above 2³⁰; that was 3% |

Together, and with the routing and custody changes of the same period, in process. Each pair of runs
shared one core, because the machine's load changed single timings by a factor of two.

| Run | Frames | Events | CPU, s |
|---|---|---|---|
| `mars-relay`, 100 nodes, 4 h | 196,386 to 131,493 | 305,756 to 203,514 | 14.7 to 7.6 |
| Halcyon, 12 h, 64 kB blocks | 629,220 to 395,826 | 960,322 to 611,457 | 15.0 to 8.1 |
| Halcyon, 12 h, fixed timers | 346,501 to 206,833 | 641,158 to 367,634 | 8.1 to 3.8 |
| Halcyon week, now with partial custody | 377,707 to 330,230 | 613,103 to 575,191 | 12.4 to 10.1 |

## What failed

- Link-time optimization with `-fno-semantic-interposition` and `-Bsymbolic` gained 1%.
- Buffered segments first had no timer, so that their frames would be passive too. The fault
  simulation found them leaking in 8 of 500 seeds.

## Native frames

`perf` with DWARF stacks attributed each sample to the nearest compiled function, and to the runtime
call that it made. On Halcyon, 29% of the time was in compiled functions themselves; generic calls
took 16%, attributes of msgspec structures 7%, and the timer heap, with its type checks, 7%.

CPU seconds of the event loop, in process, with equal ledgers. The variants of a column ran at the
same time on one core of a loaded machine, because separate timings varied by a factor of two.

| Change, cumulative | Halcyon week | `multihomed`, 120 nodes, 3 h |
|---|---|---|
| None | 9.63 | 9.52 |
| Native frames, segments and blocks; the timer heap as a `vec`, also for the driver's nodes; compiled bisection; contacts read without NumPy; no frame plan for one segment | 7.48 | 8.05 |
| [LTP events](ltp-events.md), which change Halcyon's ledger | 7.53 | 8.16 |

The parts of the second row were not timed separately. On 120 processes, that row cut the samples in
libpython by 11%; those in the kernel, 28% of all, hardly changed.

Garbage collection took 5% to 10% of the `multihomed` run in process, and freed 1,902 objects. The
driver now multiplies the threshold by the node count.

A `vec` keeps its reference to a popped item until the slot is reused. Frames and events were
therefore freed late, and retained up to the peak queue size. The heap now overwrites the slot, and
events form a linked list.

All of this, with fixed-width store records, on a new seed; three runs by the same method:

| Plan | Before | After |
|---|---|---|
| Halcyon week | 10.9, 10.2, 8.3 | 8.1, 7.6, 5.9 |
| `multihomed`, 120 nodes, 3 h | 7.2, 9.1, 8.4 | 5.5, 7.2, 6.3 |
| `constellation`, 120 nodes, 3 h | 11.5, 9.9, 12.8 | 8.3, 7.4, 9.5 |

## Events per block

The guess was that stale timers cause many wake-ups. In 3 h of `multihomed` with 40 nodes, 12,917
blocks took 72,439 events. A first event is one that follows a second without any at its node.

| Event | Per block | First events per block |
|---|---|---|
| Data frame | 1.15 | 0.44 |
| Report | 1.05 | 0.41 |
| Report acknowledgement, which wakes no process | 1.05 | 0.41 |
| End of a burst | 0.96 | 0.15 |
| Submission | 0.43 | 0.36 |
| Signal sent; received | 0.35; 0.36 | 0.17; 0.15 |
| Deferred routing | 0.15 | 0.14 |
| Probes, cancellations and other timers | 0.11 | 0.07 |

Only 1.6% of the events wrote no ledger record, so no kind was removed.

## What binds

RFC 5326 needs three segments per red block, each at its own time, so small blocks cost in
proportion to their number. The profile is flat: no protocol function has more than 3%, and LTP with
the channel has about a quarter. Allocating and freeing objects, lists and boxed integers takes a
fifth, and commits with ledger rows a tenth. Halcyon's week, with its 638,000 events, does not reach
5 s.
