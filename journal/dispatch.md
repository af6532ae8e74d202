# Dispatch of nodes to cores

**Problem.** With 1,000 nodes, two thirds of 32 cores were idle, and `constellation` and `mars-relay` ran at a
third of the speed of `multihomed`. Flat profiles showed no cause.

All figures are plan seconds per wall second of the replay, with virtual payloads, seed 11, on a 32-core VM
whose host had other tenants.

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
