# Global checkpoints

## Problem

[Exact recovery](exact-recovery.md) recomputed each failed node from its own frame log. Three things grew with the run:

- A lost host or disk was recomputed from plan time 0: 539 s in one run of 1,000 nodes.
- Frame logs were never truncated: 4.3 GB in a week of 1,000 nodes, and 3 GB in a campaign.
- Every message was retained by its sender and logged by its receiver, which cost 6% to 10% with the checkpoints.

The target is to pass the plan time of a destroyed host within the failover timeout plus 90 s, with 1,000 nodes.

## Options

**A. Per-node recomputation, with copies and truncation.** **B. One checkpoint of all nodes, to which any failure rolls back** (chosen).

| | A | B |
|---|---|---|
| Copies to another host | Checkpoints, ledgers and frame logs | Checkpoints and ledgers |
| Agreement between hosts | On the truncation point, and on a restart of all from 0 once a truncated log is needed | On when to write, and what to restore |
| Keeps frame logs, retention, resends, connection times, ledger prefixes, four conditions, "behind" rounds, protected payloads | Yes | No |
| Source lines | About +700 (estimate: B's transfer, keeper and barrier) | About -100, measured without the restart backoff |
| A killed node, 1,000 nodes | 29 s at worst | One period and the restart |

A needs nearly all of B as its fallback: after a truncation, one damaged checkpoint can be repaired only by restarting every host. That
decided it before either was complete. `experiments/copied_node_checkpoints.py` has A's best case, in which a replacement host starts
from a copy of all files, no node moves and nothing is truncated. A failover moves nodes, which invalidated the logs between hosts.

## Measurements

Compiled builds, `multihomed` with virtual payloads unless stated, one run each. **The 24 cores were shared with other work, at a load
average of 35 to 290, so every time is an upper bound, and no ratio of wall times is shown.**

| Run | Result |
|---|---|
| B, a day of 1,000 nodes on four loopback daemons; the host of 415 nodes destroyed at 90%; load 100 to 225 | Running 39 s later, of which 30 s are the timeout, from 82% of that plan time; past it after **99 s**; the digest of a run on one machine |
| B, the same plan on one machine; the busiest node killed at 80%; load 35 to 80 | 54.5 s, with a period of 50 times the halt |
| B, its checkpoints | Halts of 1.9 and 2.35 s; 0.1 GB each |
| B, a Halcyon week; the busiest node killed at 71% | 3.2 s; a halt of 0.09 s. Recomputation took 0.8 s on an idle machine. |
| A's best case, two days of 100 nodes on three daemons; 79 nodes destroyed at 90% | 22 s without any timeout; 161 MB of frame logs |
| B, the same plan and failure; load 130 | 15.5 s beyond the timeout, and the same digest |
| 12 hours of 100 nodes, no failure and no checkpoints, alternating; load 105 to 135 | With frame logs 67.0 and 72.5 CPU seconds; without, 66.6 and 68.8 |
| A day of 250 nodes with checkpoints; load 275 to 290 | 319 and 320 CPU seconds before, 345 with B |

Removing the logs thus saved 1% to 5% of the CPU time, which is within the noise. An idle machine had shown 6% to 10% of the wall
time for logs and checkpoints together, of which B's halts take 2.4% back. The last row is a loss. Its probable cause is that
250 nodes halt only for 0.3 to 0.5 s, so B writes two to three times as many checkpoints as the fixed 30 s did, on otherwise idle cores.

A checkpoint of 250 nodes takes 32 CPU ms per node:

| Pickling | Compression | Archiving the ledger | Discarding unchanged pages | Rest |
|---|---|---|---|---|
| 12 | 2 | 8 | 8.5 | 1.5 |

So 1,000 nodes on 32 cores halt for at least 1 s. With a share of 2%, a halt of 1.5 s gives a period of 75 s, which leaves too little
of the 90 s for a restart on fewer hosts. The share is therefore 2.5%. A kill just before a checkpoint then costs 40 to 60 s and the
restart, and half the period on average. That is about twice the earlier 29 s, and more if a halt exceeds 1.3 s. The nodes' anonymous memory
did not rise measurably during five halts.

With real payloads on threads, at a load average of 45 to 180, a Halcyon halt took 0.15 to 0.6 s on the disk, and one of 12 `imaging` nodes with
2.7 GB took 0.07 to 0.6 s. Draining the frames and threads was at most 0.13 s of that. The rest includes syncing the payloads, which
the run must do anyway. Against 224d6545, a Halcyon day took 15.8, 20.1 and 18.5 s instead of 17.5, 20.0 and 15.8 s, with the same CPU time.
`imaging` took 11.1 to 15.5 s instead of 10.1 to 20.2 s, and was slower in four of five pairs. With checkpoints disabled it took 11.6 to 17.9 s,
so the halts are not shown to be the cause. No loss was identified, but this noise would hide one of 10%.

A restore still reads and hashes the node's whole ledger, and a moved node downloads it. That part grows with the run, at the speed of
the disk or the network.

## Decisions within B

| Question | Choice | Rejected on paper |
|---|---|---|
| The cut | Any state in which all nodes are halted and all frames delivered | A common plan time without a barrier needs senders to retain frames, which is the cost to be removed. All nodes wait for the slowest anyway. |
| The ledger | The node starts a new log segment, so its ledger is a prefix of the archive. A restore cuts the store back to it. | Skipping the stored rows keeps ledgers ahead of their nodes, and so needs "behind" rounds. Copying the active segment would take gigabytes per checkpoint. |
| The store's records | In the checkpoint | Without them, a scripted crash before the next store snapshot restarts from 0. |
| Validity | Choose by file names, verify in each node, and reject after a failure | Verifying before the choice reads every ledger twice. |
| A peer's restart | Restart too, but only if some host has run an event | Restarting at every new peer process can cycle forever among three hosts. |
| A broken connection | Resend, as paced runs already did | A rollback |

## What B loses

- A run with a plugin restarts from 0, and so does a run that loses a capture or, on one machine, a store. Before, only the affected nodes did.
- The store of a fast-forward has mirrors, so it is cleared and refilled by commits. Its checkpoints then no longer match its archive,
  and a second failure in the next 5 s needs the copies, or starts from 0.

## The exception to the second promise

It shrinks from the whole recomputation to the restore, but remains. Stores are replaced one by one, so a bundle's later holder can be
rolled back before its earlier holder is. Avoiding that needs both states on disk until all nodes have synced, which doubles the payload
files; the removed protection of old payloads did that, and raised one run's disk from 12 to 26 GB.

## Mistakes

Both were found by reading, and `tests/emulator/test_checkpoint_barrier.py` covers their rules.

- A host closed as soon as its own nodes had reached the plan time of a stop. A closed node with an unread passive frame can hold
  another host below that time forever, so all hosts now announce that they have caught up first.
- A host that had left its fast-forward still offered its checkpoints, so a restarted one would have cleared its stores beside paced nodes.

The first version did not compare the repeated ledger rows with the discarded ones, because a rollback is consistent without that.
But a checkpoint that lacked some state then gave another digest and a passed audit, as a test with a modified restore shows. A node now
keeps a digest of each discarded chunk, and compares them at its checkpoints and before it closes, so no event costs more. After a mismatch the
run restarts from 0. The check covers only the discarded rows, so none of a destroyed disk.

The first checkpoint after a rollback was due after 5 s. With a kill every 3 s, a Halcyon week made no progress in 17 kills. The period now
starts at 0.25 s, or five times the halt, and doubles; the same run finished after 12 rollbacks.

The first restart backoff counted every death within 10 s of a start. Repeated kills of a healthy node would have raised its downtime to 20 s.
