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

## What binds

RFC 5326 needs three segments per red block, each at its own time, so small blocks cost in
proportion to their number. The profile is flat: no function has more than 5%, and LTP with the
channel has about a quarter. The rest is allocation, attribute access on message structures and the
cost per range. Halcyon's week does not reach 5 s.
