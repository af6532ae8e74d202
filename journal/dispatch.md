# Dispatch of nodes to cores

**Problem.** With 1,000 nodes, two thirds of 32 cores were idle, and `constellation` and `mars-relay` ran at a
third of the speed of `multihomed`. Flat profiles showed no cause.

All figures are plan seconds per wall second of the replay, with virtual payloads, seed 11, on a 32-core VM
whose host had other tenants. [wake-ups](wake-ups.md) later changed the queues.

## The critical path

A throwaway patch recorded, for each grant, when it was given, when its node woke and slept, and the CPU time
between. Walking back from the last grant gives the critical path, in microseconds per plan second:

| Plan | Coordinator | Waiting for a core | Running | Blocked |
|---|---|---|---|---|
| `multihomed`, the coordinator wakes all nodes | 263 | 214 | 500 | 70 |
| `multihomed`, with slots | 141 | 350 | 495 | 57 |
| `constellation`, with slots | 143 | 452 | 298 | 1,906 |
| `mars-relay`, with slots | 100 | 271 | 510 | 998 |

We had guessed that the slow events were route searches. They used no CPU time at all. Kernel stacks of the
blocked nodes ended in `accept4`, `expand_files` and `synchronize_rcu`: a process with a second thread waits about 25 ms
whenever its descriptor table doubles, and a satellite meets hundreds of neighbors. A node now sizes the table
before its store's thread starts. By itself, that took the second plan hour of `constellation` from 355x to 880x, and of
`mars-relay` from 531x to 938x. The cost was one per doubling, so a week gains less.

## Who wakes nodes

| Option | Verdict |
|---|---|
| The coordinator, in series | A pass took 106 µs on `multihomed` and 249 µs on `constellation`, against 27 and 40 without system calls. It remains for small, paced or disturbed runs. |
| Each woken node wakes two others | 3% to 34% in an earlier prototype. Every wake-up still interrupts a halted core. |
| A polling process per core, at idle priority | A fifth of the speed in that prototype. Probably the poller bound several nodes to its core before the first ran; that was not confirmed. |
| An idle node polls, and passes its own core to the next node (chosen) | A core never has two granted nodes, and no process is added. |

The speed of one configuration varied by half between runs, so the variants alternated every 0.4 s within a run.
Standard errors are 20x to 50x.

| Slots | Polling | Takes from other queues | `multihomed` | `constellation` | `multihomed`, 8 cores |
|---|---|---|---|---|---|
| None | | | 873x | 670x | 278x |
| 27 of 32, or 7 of 8 | 0.1 ms | At once | 1,012x | 942x | |
| The same (chosen) | 0.5 ms | At once | 1,053x | 930x | |
| The same | 2 ms | At once | 952x | 978x | 392x |
| The same | 0.5 ms | After 0.1 ms; a hub never | 1,059x | 855x | |

We had expected a node's own core to have its data, and delayed stealing for that. It gained nothing. While the
host was contended, 30 slots were slower than 27, polling for 10 ms cost a quarter, and slots gained only 5% and
34%. With real payloads, 27 fixed slots gave 326x against 363x, because the stores' threads need the cores. The
number of slots therefore follows the other runnable tasks.

## What binds now

On `multihomed`, four seconds of every 30 have about 300 grants each, and fill all cores. The others have 23, and
wait for one of three hubs. Both follow the cost of a grant, which was 191 µs: events 54%, receiving 16%, sending
8%, the futex 7%, and binding 5%.

## A second attempt

All on 16 cores of a shared VM, with 14 slots, unless stated. One configuration of `mars-relay` ran at 600x and,
half an hour later, at 1,140x. The CPU time of its steps differed by 40%, and other processes had used its cores.

**A week adds nothing by itself.** Hours 2-4 and 44-46 of `mars-relay` took 1,654 and 1,756 µs per plan second, with
43 steps in both. A 200-node `solar-system` lost a tenth of its speed over five days, with an unchanged profile.
Backlog is what slows a run: see [search-pruning](search-pruning.md).

| Variant | Without | With | Method |
|---|---|---|---|
| Grant at most 1.25 nodes per slot: earliest safe time and hubs first, nodes that run ahead last | 1,141x | 1,188x | `mars-relay`, one run each |
| The same | 1,191x, 2,025x | 1,175x, 2,031x | 250-node `constellation`, 8 cores |
| The same, and a core for the coordinator alone | 1,188x | 1,090x | `mars-relay`, one run each |
| With one queue for all slots, a busy node lets others take from it first | 983x ± 52 | 1,026x ± 41 | `mars-relay`, alternating every 0.5 s |
| Send and report after 2 events, not 32 | 1,039x ± 59 | 1,092x ± 44 | The same |
| The same | 1,496x ± 32 | 1,524x ± 27 | The same, 500 nodes |
| Stay bound to the slot's core (`experiments/lazy_unbinding.patch`) | 6.3 + 0.7 | 1.2 + 2.2 | `constellation`: samples in `sched_setaffinity` + soft interrupts, per 100 in Python |
| One session for all nodes, hence one scheduler autogroup | 8.6 | 7.7 | The same, in `futex` |

None was kept; `experiments/ordered_dispatch.patch` has the first and the fourth. Wrong guess: waiting for a core was
over half of the critical path, so the order of the queue looked like a gain of 1.8x. That was the noise above. With
the order, the wait only moves from the queue to the coordinator, because the cores are full. It was not tried on 32 cores.

**Wake-ups cannot be merged much.** A step has 2.5 to 3 events, and four in five emit a frame. Nodes that run ahead
make 6-10% of the steps. Deferring a received report to the node's next event was rejected on paper: its
acknowledgment has a fixed position in the peer's ledger. Excluding a node's own frames from its safe time was rejected too:
its neighbors' other events bound it to about the same time.

**Outside the events, the profile is flat.** Of the nodes' samples on `constellation`, events take 42%, the
futex 5%, binding 4%, `epoll` 4%, `send` 3% and `recv` 3%. No other function takes 2%.

### Roofline

Two recorded hours of 1,000 nodes, replayed with sockets, the scheduler and slots, but without protocol or stores.
The product's figures are from other runs, and the middle row has one run each.

| | `mars-relay` | `constellation` | `multihomed` |
|---|---|---|---|
| No cost | 6,115x to 9,214x | 4,045x to 4,754x | 7,093x to 7,766x |
| Events as recorded, up to 500 µs, and 70 µs per wake-up | 1,542x | 766x | 1,611x |
| The product | 980x to 1,140x | 650x to 755x | not run |

### Before and after the replay

| Seconds | `constellation`, 13 h, 16 cores | `solar-system`, 4 days, 8 cores |
|---|---|---|
| Imports and loading the week's plan | 3.2 | 7.6 |
| Routing tables and fragment sizes | 2.1 | 4.1 |
| Writing the input, starting the nodes | 3.7 | 8.5 |
| Closing the nodes | 1.1 | 2.6 |
| Export and local audit | 4.3 | 35.4 |
| Deleting the frame logs | 2.1 | 7.3 |
| Audit across nodes | 3.7 | 18.1 |

The deletion was serial, and now overlaps the audit; the gain was not measured. The profiles of the others are flat.
Letting the audit's workers retain freed memory changed the export from 2.5 and 2.7 s to 2.7 and 2.4 s, on 200 nodes.
