# Where the time goes

**Question.** Where does the time of a whole 1,000-node week go, and how far is it from the limit?

**Method.** `benchmarks/time_budget.py` samples `/proc` and the run's shared memory from outside. One run each, seed 301, on an idle
VM with 32 virtual EPYC cores. Every byte was delivered, and the audit passed. A run uses one machine, because more
[do not speed up a week](scale-out.md), so the "machines" below are its 1,000 node processes.

A borrowed 32-core machine was tried first. Its 24 GB of free disk were full at day 6.95 of the week: 14 GB of stores, 4.3 GB of frame logs,
4.4 GB of ledger and audit files. Its host also stole 5% to 20% of the time. Only the `perf` shares below are from it.

## Before the work on wake-ups and events (28627833)

| | `multihomed`, a week | `constellation`, a day | `mars-relay`, a day | `solar-system`, a day | `multihomed`, 6 h, real payloads | Halcyon, a week |
|---|---|---|---|---|---|---|
| **Wall time, s** | **530** | 186 | 153 | 97 | 94 | 10.2 |
| **Limit, s** | **212** | 26 | 39 | | | |
| Started: half, 90%, last | 10.9, 11.3, 11.3 | 13.0, 13.7, 13.9 | 12.3, 12.7, 12.7 | 10.2, 10.4, 10.4 | 12.5, 14.5, 14.7 | 2.3 |
| Replayed | 504.3, 504.3, 504.3 | 168.5, 168.7, 168.7 | 140.4 | 85.4 | 83.8, 84.0, 84.3 | 8.3 |
| Closed | 505.4, 505.4, 505.4 | 169.3, 170.8, 170.8 | 142.2 | 86.2, 86.9, 86.9 | 88.3, 89.3, 89.6 | 8.3 |
| Audited | 530.5 | 186.1 | 152.7 | 96.6 | 94.0 | 10.2 |
| Cores in the replay: user | 60% | 45% | 46% | 54% | 20% | 20% |
| Kernel | 13% | 12% | 9% | 11% | 11% | 1% |
| Waiting for the disk | 0.4% | 1% | 0.6% | 0.5% | 8% | 0.1% |
| Idle | 26% | 27% | 39% | 30% | 45% | 79% |
| Stolen by the VM's host | 1% | 15% | 6% | 4% | 17% | 0% |
| Nodes: runnable | 2.2% | 3.0% | 2.1% | 2.5% | 1.7% | 58% |
| Granted, without a core | 2.9% | 3.4% | 1.3% | 1.2% | 0.9% | 0% |
| Waiting for other nodes | 94.9% | 93.5% | 96.4% | 96.4% | 97.4% | 42% |
| Grants, millions; CPU µs each | 42.1; 246 | 8.4; 360 | 4.9; 436 | 4.7; 322 | 1.3; 649 | 0.2; 164 |
| CPU of the busiest node, s | 225 | 19 | 63 | 32 | 17 | 6 |
| Furthest behind, share of samples | Four roots, 44% | None over 3% | Two complexes, 34% | Four centers, 40% | Four roots, 30% | Two rovers, 34% |
| Memory; written to disk, GB | 16.0; 40.6 | 16.3; 8.5 | 15.1; 6.7 | 12.9; 5.5 | 13.6; 21.8 | 0.2 written |

**The limit** is that of the chain of dependent events: a recorded trace, scheduled on 32 cores with warm events and no cost for a wake-up, runs at 2,850x
(`multihomed`), 3,370x (`constellation`) and 2,200x (`mars-relay`); see [wake-ups](wake-ups.md). The other limits of the week are lower. The events' CPU time, about 2,100 s
in-process, is 66 s on 32 cores. On node processes, `root1` alone takes as long as the chain.

**Sending** is small. In ten seconds of `perf` samples of all cores, `send`, `recv` and `epoll` had 3%, binding to cores 3%, other
scheduling 4%, the clock reads of polling 7%, and syncs and writes 0.6%.

**There is no tail.** Nodes advance together, so the last one finishes with the others. The tail is inside each plan second instead: all
nodes wait for a hub, which has more work, or on `constellation` for whichever node searches a route. The 99th percentile of a grant was not measured.

**What follows.** The nodes mostly wait for each other, and a grant costs five times its events. 0.3.0 is as fast on six hours, so half of
its time is about 265 s, which leaves a scheduler only a quarter above the limit. It needs fewer and cheaper events at the hubs as well as cheaper wake-ups. Start-up leaves
four fifths of the cores idle, and is a third of a six-hour run.

## After the changes to the scheduler, the build, the sizes and the heap

Plan seconds per wall second in the second plan hour, single samples of `benchmarks/synchronization.py`, and the whole command for six hours (seed 303, median of three):

| | `multihomed` | `constellation` | `mars-relay` |
|---|---|---|---|
| Speed: 28627833, 3132bb6 | 1,042x, 1,432x | 850x, 1,051x | 1,008x, 638x |
| Proportional set size, GB | 9.3, 4.9 | 11.3, 7.3 | 9.8, 5.7 |
| Six hours: 28627833, 4b266d6 | 27.7 s, 27.4 s | | 38.7 s, 37.6 s |

The loss on `mars-relay` came from a [deleted routing rule](whole-products.md), and is fixed in two steps, of which 4b266d6 has the first.
**The six-hour runs gained nothing,** although their CPU time fell by a tenth. We had expected about a fifth from the samples. Start-up and audit
are over a third of such a run, and the first page discards fall into its replay; which of these absorbs the gain was not measured.

| One run, seed 302 | Wall time, s | Replayed at, s | Cores: user, idle | Furthest behind | Grants, millions; µs each |
|---|---|---|---|---|---|
| `imaging`, a week | 297 | 290 | 35%, 61% | `hub1`, 38%; it uses 223 s of CPU | 7.8; 399 |
| `campaign`, 39 of 780 days | 79 | 77 | 14%, 85% | Two rovers, 41% | 1.2; 244 |

One hub binds `imaging`. The eleven nodes of `campaign` wait for each other: a whole one would take about 1,500 s.
That estimate [was too high](critical-path.md).

## Before the work on the critical path (224d6545)

| One run on the idle machine | `multihomed`, a week, seed 301 | `sensors`, 10,000 nodes, seed 304 |
|---|---|---|
| Wall time; CPU time, s | 471; 9,388 | 180; 2,869 |
| Memory; written to disk, GB | 11.6; 39 | 55.5 |
| Started, s | 10.9 | Half 23, 90% 34, last 36 |
| Replayed; closed, s | 445.6; 446.4 | 156; 161 |
| Cores: user, kernel, idle | 50%, 15%, 34% | |
| Nodes: waiting for others; granted, without a core | 91.2%; 6.7% | |
| CPU of `root1`, s | 204 | |
| Grants, millions; CPU µs each | 37.0; 215 | 4.3; 448 |

## A whole campaign, after global checkpoints (975a21a6)

Seed 412, one run on the idle VM: 679 s and 5,326 CPU seconds for 67.5 million bundles, with 8.2 GB of memory and 29.7 GB written. The target of 600 s is missed.

| Started | Replayed | Audited | Cores: user, idle | Nodes: runnable, waiting for others | Grants, millions; CPU µs each | Busiest node |
|---|---|---|---|---|---|---|
| 7.4 s | 666.8 s | 678.8 s | 22%, 76% | 52%, 48% | 26.1; 148 | `operations1`, 604 s with polling |

The [chain of dependent events](critical-path.md) binds: about 350 s of it are events, and the rest is their reads, sends and grants. The extrapolation
of 580 s was from a seed with ten nodes, and this one has more bundles.

## After the checkpoint's writer limit and cheaper events (7eb5f9bb)

One run each on the idle VM. At 4142f118, the `multihomed` week took 421 s and 15.4 GB, because [all nodes wrote their checkpoint at once](node-memory.md).
These were different VMs of one type, and six hours gained only 8% to 12% in alternating runs, so part of each difference is the machine.

| Seed | Wall, s | Started; replayed, s | Cores: user, kernel, idle | Busiest node, s | Grants, millions; µs each | Memory: median, peak, GB |
|---|---|---|---|---|---|---|
| `multihomed`, 301 | 355 | 8.8; 327 | 52%, 17%, 31% | 146 | 35.6; 171 | 9.0, 11.4 (in the audit) |
| `mars-relay`, 511 | 376 | 11.1; 358 | 49%, 12%, 39% | 197 | 24.5; 234 | 10.6, 12.3 |
| `constellation`, 511 | 474 | 12.7; 426 | 63%, 18%, 18% | 80 | 51.2; 192 | 15.7, 18.3 |
| `solar-system`, 511 | 329 | 10.2; 308 | 54%, 15%, 31% | 91 | 29.5; 190 | 8.3, 9.7 |
| `stress`, 515 | 104 | 7.2; 97 | 37%, 13%, 50% | 37 | 8.7; 147 | 5.6, 6.4 |
| `imaging`, 512 | 148 | 5.5; 143 | 28%, 6%, 66% | 106 | 6.1; 206 | 1.3, 3.2 |
| `campaign`, 512 | 525 | 8.8; 514 | 23%, 2%, 75% | 481, with polling | 26.9; 113 | 1.7, 7.3 |

0.3.0 took 508 s for that `multihomed` week, so the ratio is 0.70, and the target of 0.5 is missed. The chain of dependent events limits it to about 212 s.
`constellation` is bound by its CPU time, which alone is 370 s on 32 cores; the others by their hubs. A `multihomed` day with real payloads takes 145 s against a target of 102.

| Other comparisons, one run unless stated | 0.3.0 | 0.4.0 | Now |
|---|---|---|---|
| CCSDS Mars (5bde3e05), median of three alternating | 48.7 s | Unfinished after 200 s | 30.7 s |
| Six `multihomed` hours: twice the load; half the stores; a root down (5bde3e05) | 36; 28; 58 s | 161; 121 s; stopped | 30; 25; 44 s, with the same bytes |
| Six `mars-relay` hours with twice the load (5bde3e05) | 108 s | Unfinished after 170 s | [Unfinished after 170 s](full-relays.md) |
| Half a day of 40 `imaging` nodes with bundles of 1 MB (360a46b7) | | 47.9 s | 12.2 s |

## Ten thousand nodes

Two days of traffic with virtual payloads, after the changes in [node-memory](node-memory.md#what-grew-with-the-plan). One run each on an idle 32-core VM, with profile-guided builds;
every byte was delivered, and the audit passed. "Terminals" is the plan of [that bug](bugs/node-rebuilds-flow-table.md), which 0.5.0 does not finish.

| | Terminals, hub first, seed 731 | Terminal first, seed 732 | `sensors`, seed 733 | The same, 0.5.0 |
|---|---|---|---|---|
| **Wall time; CPU time, s** | **223**; 3,688 | **166**; 2,875 | **144**; 2,468 | **190**; 2,512 |
| Memory: median in the replay, peak, GB | 44.8, **51.9** | 44.3, **51.8** | 29.8, **36.8** | 42.9, **45.4** |
| Started: half, 90%, last | 42.5, 53.8, 57.7 | 24.3, 31.4, 33.3 | 21.3, 28.4, 30.5 | 19.6, 27.5, 30.3 |
| Replayed | 190.9, 191.7, 192.9 | 139.4, 139.7, 139.7 | 125.8, 126.3, 127.2 | 166.1, 166.5, 166.5 |
| Closed | 198.7 | 144.8 | 131.3 | 172.5 |
| Cores in the replay: user, kernel, idle | 28%, 30%, 39% | 31%, 27%, 40% | 31%, 23%, 45% | 23%, 16%, 60% |
| Nodes waiting for others | 97.9% | 98.6% | 98.9% | 98.3% |
| Furthest behind | The hub, 24% | The hub, 21% | `hub1`, 13% | `hub1`, 13% |
| Grants, millions | 4.4 | 4.4 | 4.2 | 4.2 |
| Seconds that the VM's cores waited for its host | 240 | 1 | 11 | 109 |

The first and the last run were disturbed by the host, so neither the order of the nodes nor the release explains all of their differences. `check` estimates 63.8 GB for seed 1 of the terminals, 1.23 times these peaks.

**The limit** by CPU time is 2,875 s on 32 cores, or 90 s; the events alone take about 330 s in one process, extrapolated from 13 h. There is no tail. Start-up, close and audit are over a third of the run, with half of the cores idle.
In the replay, all nodes wait for the hub more often than for any other, and for about 3 s at each commit period of 40 s (loaded machine). The first checkpoint would be due after 375 s, so these runs had none.
