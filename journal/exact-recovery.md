# Exact recovery

## Problem

One SIGKILL changed a replay's result. Halcyon with 2 h lifetimes delivered 166,703 bundles, and four
runs with one kill each 163,426 to 167,582. A killed node restarted from its store, as a real one
would, so the lab's failure became part of the mission.

Without clients, a node's state is a function of the input and of the frames that it has received.

## Options

1. **Restart the whole run.** No cost without a failure, and the whole run with one. It remains the
   limit of the chosen design, when one machine loses all its disks.
2. **Logs at the sender.** Rejected on paper. A leaf's recovery would scan its hub's whole log, and
   an uncompressed append per message would be on the critical path.
3. **Logs at the receiver, with retention at the sender** (chosen). A node compresses and writes
   64 kB at a time, and publishes the plan time to which its log is complete. Senders keep later
   messages in memory. A sender that dies too rebuilds them in its own replay, so no combination of
   failures needs an agreed time. Frames carry sequence numbers, because their grouping into messages
   differs between incarnations.
4. **Coordinated checkpoints of pickled nodes** (`experiments/serialized_checkpoints.py`, in-process
   only). For 24 `multihomed` nodes after 4 plan hours, on a loaded machine:

   | Build | Replay from 0 | Write a checkpoint | Restore it |
   |---|---|---|---|
   | Interpreted | 6.5 s | 0.43 s, 3.0 MB | 0.29 s |
   | Compiled | 1.3 s | 0.60 s, 3.1 MB | `TypeError` |

   So a checkpoint costs as much as two plan hours of compiled replay, which would be affordable
   daily. But mypyc classes cannot be unpickled unless each is marked, the experiment skips views,
   arrays and the ledger writer, and every plugin would have to be picklable. A lost host's checkpoint
   could not come from another host either, since nothing from the network is unpickled.
5. **Forked checkpoints** (chosen, on top of 3). A sleeping fork is exact for any object graph. It
   costs the pages that change, so only nodes above a CPU time threshold have one. It does not survive
   a power loss.

## Recovery times

`benchmarks/recovery.py`, compiled, one eight-core VM, at 85% to 95% of the traffic; one run each.

| Failure | Halcyon week, virtual | Halcyon week, real | `multihomed` week, 250 nodes, virtual |
|---|---|---|---|
| Busiest node | 1.4 s | 2.5 s | 1.3 s |
| The same, with its checkpoint | 1.6 s | 2.8 s | 28 s |
| All processes and the shared memory | 2.7 s | 6.6 s | 317 s |
| Frame logs | 15 MB | 17 MB | 949 MB |

A replay moves no payload bytes and wakes nobody, so Halcyon gains little from checkpoints. A large run
is bound by protocol CPU time, and replaying all its nodes takes over half as long as running them did.
**The target of 60 s is therefore missed for a power loss.** Only checkpoints on disk would meet it. The
250 nodes have the load per core of 1,000 nodes on 32 cores, which were not measured.

On four VMs, six hours of 250 `multihomed` nodes with real payloads had a 6 s partition, power losses
on two hosts, and one host destroyed at two thirds of the traffic. The digest was that of an
in-process run. Plan time advanced again 10 to 20 s after `resume`.

The cost without a failure was not isolated by a run without logs. In a profile of 250 nodes, logging
and all other periodic work of the main thread took under 6% of the CPU time.

## Commits

Nothing is recovered from the store of an unpaced run, except at a scripted crash, so frames need not
wait for syncs. The rule that no copy leaves a disk before the next is synced still holds.

Tickets on custody signals were the first idea. But one log holds both acceptances and releases, so
holding a release back would hold back the acceptances after it, and neighbors would take turns at
one sync per signal period. Instead the release record is written at once, and only what destroys data
waits: the reuse of an extent or of a log segment. That needs one time per node and nothing in a frame.

## Mistakes

- The first design wiped a restarted node's store. A mirror, under `--fast-forward`, would have
  restored the old one, and a checkpoint needs the old ledger. Keeping the ledger and skipping its
  rows turned out better: comparing their hashes checks determinism at every recovery.
- A replay that ended during a scripted downtime regenerated no payloads, because the agent had not
  recovered its bundles yet. The next hop repaired them, so the digest was right. The check found it
  only because it compares the whole summary, and only after 210 clean runs without scripted crashes.
- A coordinator did not write log chunks whose end time was 0, so a host that reconnected early missed
  frames. It showed at once, because a gap in the sequence numbers is a fatal error.
- A new coordinator sent rounds with reports that its nodes had written for its predecessor, before they
  had resent the frames that died with it. Another host then ran past one of those frames, in 1 of
  about 300 runs. A frame in a node's past is a fatal error too.
