# What a scheduler can gain at 1,000 nodes

**Problem.** A 1,000-node week on node processes should take 110 to 160 s, which needs about 4,500x. It ran at 700x to
1,000x, with a third of the cores idle, and a wake-up cost several times its events in one process. The plan was a redesign
with several times fewer wake-ups. [dispatch](dispatch.md) has the design that this entry changes.

## Simulation first

`experiments/dispatch_simulation.py` replays ten recorded plan minutes of 1,000 nodes on 27 slots, with the product's search for
safe times, the events' in-process durations (Xeon, up to 500 µs each), and estimated costs of wake-ups. It has no commits.
Plan seconds per wall second, and in parentheses wake-ups per plan second:

| Each change by itself | `multihomed` | `mars-relay` | `constellation` |
|---|---|---|---|
| 0.4.0 | 1,177 (60) | 1,090 (54) | 1,057 (90) |
| The earliest event first | 1,302 (59) | 1,228 (50) | 1,100 (90) |
| That, and a queued node gets later safe times | 1,313 (55) | 1,228 (48) | 1,130 (79) |
| A pass of the coordinator takes 15 µs, not 70 | 1,285 | 1,151 | 1,113 |
| A report after 2 events, not 32 | 1,313 (66) | 1,176 (58) | 1,070 (99) |
| A wake-up costs 55 µs, not 80, and a message 6, not 8 | 1,277 | 1,170 | 1,185 |
| All of these | 1,793 (57) | 1,648 (49) | 1,342 (80) |
| And no event over 100 µs | 2,363 | 2,483 | 1,644 |
| **Bound:** 32 slots, free wake-ups and messages, and events as warm as in one process | 2,848 | 2,205 | 3,371 |

**The target is above the bound.** The chain of events through the hubs, and on `constellation` their sum, exceed 222 µs per plan second.

**Wake-ups cannot become several times fewer.** We had expected that a node could lag until a neighbor needs it. Waking a node only when it
limits the safe time of a neighbor with a due event saved 3% to 10% of the wake-ups, and cost 29% to 37% of the speed. A block needs about
2.6 wake-ups that are a round trip apart: its data, its report and a share of the custody signal. Each emits a frame with a fixed
position in the peer's ledger.

## What was built

| Change | How |
|---|---|
| One queue, by event time | The coordinator rewrites a shared list in each pass. Entries are only hints: a node is claimed by changing its wait state. |
| Affinity | A slot prefers the nodes that it last ran, and a hub yields its core last. |
| Extended grants | A new grant number replaces the unread one. Only the latest number acknowledges the posted frames. |
| Incremental safe times | `raise_safe_times` visits the nodes whose times change, and falls back to the full search after as many steps as there are edges. On the traces it took 7 to 10 µs instead of 33 to 49, succeeded in 93% to 99% of the passes, and always gave equal times. |
| One kernel reads all small messages, and kernels are called without Numba's dispatcher | In three pairs of concurrent runs of 300 nodes without slots, the nodes' CPU time fell by 4.5%, 6.4% and 4.4%. Receiving had been 15% of it. |

`os.write` in place of `socket.send` gained nothing in a profile, and was reverted.

## On an idle machine

32 virtual EPYC cores, seed 301, the second half of 12 s (`benchmarks/synchronization.py`). These are single runs; the repeated one differed by 4%.
The first prototype reported after 2 events, polled for 2 ms, and left a node bound to its core. Speed, and in parentheses grants per plan second:

| | `multihomed` | `constellation` | `mars-relay` |
|---|---|---|---|
| Before | 1,339 (61) | 1,073 (111) | 932 (57) |
| The first prototype | 1,029 and 1,066 (70) | 998 (117) | 739 (68) |
| It with reports after 1 event | 772 (80) | | |
| It with reports after 32 events (kept) | 1,485 (56) | 1,260 (95) | |
| It polling for 0.5 ms | 1,254 | | |
| It unbinding at each wake-up (kept) | 1,240 | | |
| It first in, first out, without extensions | 1,133 (76) | | |
| It without incremental safe times | 1,025 | | |
| It without affinity | 1,064 | 744 | |
| It with 30 slots, not 28 | 942 | 876 | |
| It without `pause` instructions | 1,023 | | |

**The simulation was wrong about short steps.** It promised 12% on `multihomed`, and they cost 30%.

That both unbinding and shorter polling gained 20% pointed to a race. A node that was granted while it passed its slot was only notified, and then ran
on the same core as the new owner. It now announces its sleep first, so that it is queued like any other.

A second series, on later code, has that fix, long steps and 0.5 ms of polling. The speed before differs from the first series, so compare within a table.

| | `multihomed` | `constellation` | `mars-relay` |
|---|---|---|---|
| Before | 1,099 (61) | 975 (111) | 448, an unexplained outlier |
| The second prototype | 1,627 and 1,631 (55) | 1,159 (94) | 971 (54) |
| It unbinding at each wake-up (kept) | 1,703 | 979, on a contended host | 987 |
| It polling for 0.15 ms (kept) | 1,770 | | |
| It with 24 slots, not 28 | 1,750 | | |
| It with reports after 6 events | 1,625 | | |
| A hub keeps its core for 20 µs, not 4 | 1,643 | | 955 |
| No delay for a node's last slot | 1,574 | | |

The two kept variants were not timed together. The slots remain 28, because `constellation` fills them. Short steps no longer lose,
so the race may explain their loss too, but they gain nothing.

## Cold caches

On a Xeon VM, 400 processes that take turns on one core need 153 µs to follow a chain of 800 cache lines, against 6 µs for one process and
10 µs for eight. We had blamed the TLB, but huge pages made that 144 µs. Prefetching the exact lines made it 21 µs.

A throwaway hook therefore timed loads of a node's private lines after each step, to find those that the step had touched: about 750, of which
a fifth are in libpython's data. It then prefetched a list at each wake-up, with the variant drawn at random per step (`multihomed`, 7,800 steps each):

| Lines prefetched | 0 | 196 | 525 | 1,864 |
|---|---|---|---|---|
| µs per step, with the prefetch | 172 | 166 | 161 | 160 |

Steps differ too much in the lines that they use. A gain of 7% does not justify timing the cache in the product.

## Slots under load

Slots close when the machine has other load. With 300 nodes on eight cores, single runs:

| | Closed | Kept open |
|---|---|---|
| Beside ten busy loops | 407x | 982x |
| Two runs on the same cores | 989x and 891x | 443x and 434x |

The count of runnable tasks cannot tell these cases apart, so the rule remains. It now ignores the samples in which nodes are starting.

## What binds

The events. In the nodes' profile on `multihomed` they rose from 43% to 50% of the samples, without their Numba kernels. Sending takes 8%,
receiving 9%, the futex 5%, commits and the frame log 8%. The slow events matter most: see the simulation's last rows.
Before these changes, the three busiest hubs of a `multihomed` week used 192 to 225 CPU seconds each, polling included, which alone exceeds the target.

A week of imaging on 250 nodes is bound by one hub, with 223 CPU seconds in 297 s; no scheduler helps there.

The start is mostly serial and outside the emulator. Under the profiler, loading a week's plan took 7.5 s, its tables 2.7 s and the preflight
1.1 s. The nodes themselves need about 13 CPU seconds in all.
