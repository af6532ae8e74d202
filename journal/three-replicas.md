# Three replicas, and one rule for restores

## Problem

Every commit waited for one mirror. At 200 ms per sync a submission took 404 ms instead of 12, a full mirror failed the run after 61 s, and a dead
one froze it. Restores were detected by [catch-up targets, a marker and a 5 s wait](catch-up-targets.md), and two sequences under a running daemon
escaped them: a store beside an emptied mirror, and a second restore.

## Commits

| Option | Result |
|---|---|
| Any two of three replicas | The node reads payloads from its own disk, so a commit without it saves nothing. Rejected on paper. |
| **The store and either mirror** | Chosen. The read quorums are the store alone, or both mirrors. |
| Send on the writer's thread, as before | A full socket or a copy under `replica_lock` blocks every commit. |
| **A thread per mirror, with a backlog of frames** | Chosen. Payloads are read when they are sent. An extent is reused only after a durable frame has freed it, so a mismatch means that a read quorum has that later frame. |
| One sync per frame on a slow mirror | It syncs 2.5 frames a second, so its lag grows without bound, and becomes a stall when the other mirror dies. Rejected on paper. |
| **Frames that are durable elsewhere share a sync** | Chosen. A power loss can tear such a batch; the mirror is then corrupt and is copied again. A mirror that commits depend on never gets one. |

## Replacing a mirror

| Option | Result |
|---|---|
| A new epoch | Restarts every node. |
| A revision of the epoch record | Needs a majority, a second kind of assignment, and a way to tell a stale replica of the same epoch from a member. Rejected on paper. |
| **The node names its members in its log** | Chosen. The frame is durable only on a retained mirror, so every read quorum of the old members sees it. |

The first version always had two members, and swapped one. The model then showed a failover that could not proceed: the clock had started with the
second mirror incomplete, and the node's host was lost. With two replicas that state did not exist. A mirror is now a member only once it has a copy,
and a new epoch waits until its members have its first frame. Dropping a member at its first error was rejected: if the other one then fails while the
first returns, commits wait for a failover.

## Restores

| Option | Result |
|---|---|
| A replica that has restarted counts only after a read quorum of its peers has confirmed it | Two hosts lose power and one stays down: every such run would need `--force`. |
| The same, but `resume` vouches | A power loss that also corrupts one replica fails the run once for no reason. |
| **Shared memory has each replica's last synced frame** | Chosen. A restore under a running daemon does not touch it, so each replica detects its own rollback, without a peer and however often it is restored. |

A reboot loses that memory. The marker therefore stays, with one meaning: the replicas of this host that have no version in memory do not count.
A new epoch keeps it [only as evidence of a restore](bugs/restore-during-an-epoch-change.md). At first its nodes ignored the marker, because the change of epoch had judged it; a failover in the model then
lost a bundle, since the marker appeared after that judgement. The daemon now lists the replicas that have caught up in the marker, which always counts.
The targets, the 5 s wait and a restarted host's wait for all its peers are deleted. A lagging mirror is no evidence of an old disk any more; only the
store, a sole mirror, or a mirror behind its own acknowledgement is.

`Survey.may_lack_start` trusted any disk that had the epoch, which a backup from before the start has too. It now counts only daemons that have run since
they received the epoch.

The limit is wider in one case: a store that is restored by a reboot, while the mirror on which it committed is lost and the other one lags behind the backup.
No survivor has witnessed those commits.

A recovering store first asked only the members that its own and their logs named. After a mirror had been replaced, a restore of the store and the retained
mirror left no log that named the new one, which answered and had every commit: 52 of 56 bundles were lost under a passed audit. The model's oracle
rejects that too, but its drawn schedules rarely restore two hosts. It restores one at a time, which has usually caught up before the next, and no focused set of actions has both
`stall_mirror` and `restore`. The model's `--group-restores` finds the loss in 6 of 1,500 schedules.

| Option | Result |
|---|---|
| Try each spare once | A spare that had rebooted too was skipped, because its mirror server was not up yet: 3 of 5 bundles were lost on four daemons, under a passed audit. A first mirror that had left and rejoined was not asked at all. |
| Wait for every spare | Every reboot beside a dead, idle host would need a new epoch. Rejected on paper. |
| **Wait for all hosts, unless the store or all its mirrors are verified by their versions in shared memory** | Chosen. A change of members reaches the store and one mirror, so it can be hidden only if both have lost that memory or are restored. |

## Measurements

`benchmarks/submission_latency.py`, 200 B submissions, three daemons on one 32-core VM with a load of 130 to 240. The tails are mostly that load.

| `--mirror-faults`: 2,000 each, in four alternating rounds, not compiled | p50 | p99 | Maximum |
|---|---|---|---|
| Healthy | 6.2 ms | 53 ms | 206 ms |
| 200 ms per sync | 8.4 ms | 49 ms | 118 ms |
| Full | 7.0 ms | 57 ms | 142 ms |
| Paused | 8.2 ms | 38 ms | 66 ms |

A compiled repeat beside a history check had medians of 2.9, 2.7, 2.9 and 4.8 ms, and p99 of 198, 319, 16 and 147 ms. Neither run shows the p99 of an idle machine.

| `--mirror`: 800 each, alternating, compiled | p50 | p99 |
|---|---|---|
| One mirror (224d6545) | 5.8, 5.9, 4.8 ms | 35, 61, 24 ms |
| The faster of two | 4.0, 4.8, 3.9 ms | 20, 25, 15 ms |

A third replica costs each node two threads, one of which wakes four times a second, and a second session process on another host. That was not measured at 1,000 nodes.

A real full disk showed what the mocks had not: the nodes kept committing, but the end of the run waited 60 s for each control file on that host. A host with neither nodes
nor a sole mirror now fails those writes at once, and the launcher continues without it.
