# Trials across hosts

## Problem

More hosts do not speed up one coupled 1,000-node run ([scale-out.md](scale-out.md)), so they should give more
samples. Halcyon trials on 12 hosts ran at only 8.3 times one host's rate. All figures below are from eight-core
VMs with 32 GB and a compiled build; their speeds differ by up to 1.6 times, and from minute to minute.

One in-process trial; the 1,000-node plans have one day of traffic and seed 931:

| Plan | Routing tables | Saved `RunConfig` | Scenario | Replay | Peak RSS, with the loader |
|---|---|---|---|---|---|
| Halcyon week, seed 821 | 0.03 s | 2 MB | 1.3 MB | 3.9 s | 0.3 GB |
| `multihomed` | 0.8 s | 60 MB | 20 MB | 421 s | 2.8 GB |
| `mars-relay` | 1.8 s | 218 MB | 75 MB | 553 s | 4.2 GB |
| `constellation` | 4.0 s | 64 MB | 22 MB | 52% after 900 s | 4.3 GB by then |

| Before | Now |
|---|---|
| The launcher had one process per remote core, which built and uploaded a `RunConfig`. At 0.45 to 0.8 GB each, 128 of them would not fit. | It has one thread per core, and compresses the `SampleModel` once. The host builds the rest. |
| Each trial started an interpreter and loaded the kernels. | The daemon's fork server does that once. |
| A host's memory was not limited. | See below. |
| Trials beside the confirming run were assigned to hosts in advance, equally. | A thread dispatches them as cores become free. |
| A lost host was never used again. | It is probed, at doubling intervals. |
| A trial that was killed counted as failed. | It is repeated. |
| The confirming run was local. | It takes the fastest host that it fits, and is repeated without a lost one. |

Silent hosts (30 s without a heartbeat) and clocks (limits are durations) needed no change. The host now
compares source digests, because the trial log's keys contain the launcher's.

## Memory

| Option | Result |
|---|---|
| Equal shares of 70% and half as many trials after an excess, as on the local machine | Rejected by the table above: the share is 2.7 GB, so every `mars-relay` trial would be aborted and repeated. |
| Collect garbage more often | A wrong guess: after six plan hours, a collection found 10 objects. |
| Snapshots of `MemoryStore` every 64 kB instead of 1 MB | 2,046 instead of 2,136 MB, at a plan time 4% earlier. Not kept. |
| **The daemon limits the sum to 90%, and kills the newest trial** | Only trials that cannot fit are lost. |

After such a kill, the launcher requires more than `memory / running trials` for that `Trial.load` and larger ones.
Multiplying the requirement instead would compound when 16 hosts report the same excess. The sum of RSS counts
shared pages repeatedly, which leaves about 1.5 GB unused.

Check: 16 trials of a three-hour `mars-relay` plan, on two hosts with 21 GB of their memory occupied. Each went from
eight to seven trials, with at least 2 GB available, and all 16 finished in 126 s.

## Faults

`tune` of two Halcyon days ran on three hosts whose clocks were offset by 0, +400 and -400 days. One daemon got SIGTERM
and was restarted. The command finished in 38 s with a passed validation, and confirmed on the host that was
400 days ahead. A test found that a request during a daemon's exit printed a traceback; it now ends the connection.

## 500 Halcyon trials on 16 hosts

`lighttime sweep halcyon --seeds 500 --hosts hosts.toml` from one of the hosts, alternating with a local
`sweep --seeds 48` on all hosts at once. Rates are trials per second of the whole command. The outcomes
were equal in all three runs, and the 48 local ones equal the remote ones.

| Trials | Wall time | Rate | Sum of the hosts' own rates | Share | Share of their rates without start-up |
|---|---|---|---|---|---|
| 500; 13 fork servers start | 27.0 s | 18.5 | 23.0 | 81% | 69% |
| 500 | 24.2 s | 20.6 | 23.0 | 89.8% | 79% |
| 500 | 26.2 s | 19.1 | 22.7 | 84% | 74% |
| 500, earlier code, one run | 39.0 s | 12.8 | 22.7 | 56% | 50% |
| 2,000, one run | 83.5 s | 24.0 | 22.7 | 105% | 93% |

**The target of 90% is missed.** The 500 trials are 19 to 20 s of work per core, in four trials. The slowest host needs
23 s for its four, and the command starts in 1.1 s. Repeating the last trials on idle cores was not built: a copy
must start from zero, and here the original has less than a whole trial left.

## 100 samples of 1,000 nodes on 16 hosts

`sweep multihomed --seeds 100` took **821 s** in one run, against a target of 1,200 s. A VM with eight trials was
destroyed at about 290 s, and timed out at 317 s. Its trials were repeated, and that second round sets the time:
replays took 424 to 551 s. All 100 samples delivered everything, and the two that were also replayed locally had
equal outcomes. After 280 s, the launcher had 0.6 GB resident and had used 16 CPU seconds.

The other families were not run on 16 hosts. One `constellation` trial alone would exceed the target.
