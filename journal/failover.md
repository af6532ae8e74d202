# Failover with nobody there

## Problem

A run whose host died was still frozen after 600 s, even if that host held only mirrors. Recovery needed a person to edit the hosts
file. The [epoch record](epoch-record.md) already made a change of hosts safe; nothing had the authority to begin one.

## Options

| Question | Options | Choice |
|---|---|---|
| Who proposes | The launcher; an elected leader; every daemon and launcher | All of them, in turns of 1 s by their order in the layout, and not while a heartbeat says that another is proposing. A launcher alone is a single point of failure, but only it can cast the run directory's vote. A leader needs an election that Paxos makes unnecessary. |
| A proposer dies during the deployment | Another completes that epoch; another begins the next | The next epoch. Completing one would have to tell a host that never had it from one that has lost it, which was a wrong guess of `resume`. Epoch numbers cost nothing. |
| Who is lost | A host that a majority cannot hear; a small vertex cover of the broken links | The cover. With one broken link, no majority suspects either end, and the run would wait for ever. |
| A silent host that no node needs | Remove it; keep it as a voter | Keep it, because an epoch restarts all nodes. It goes once the majority has no margin left. |
| The minority | Refuse clients only; also kill the nodes | Kill them. TCPCL peers bypass the daemon, and the kill closes every client's connection. The daemon first asks the voters, so a late heartbeat restarts nothing. |
| A returning host's share | Balance the node counts; each node's original host | The original host, which keeps coupled groups together. An added host causes a new placement from the forecast. |
| A node leaves a live host | Recover from its mirrors only; rename its store to a mirror | The rename. Otherwise a restored mirror would win against a current store on a listed host. |

These were decided on paper. `resume` and failovers share `launch/epoch_proposal.py`; they differ in who identifies the epoch, and in
that a failover never vouches for a restarted voter, and never begins an epoch in which a store has no copy.

Silence is counted in the observer's own running time, in ticks of at most 1 s. A daemon that was paused thus suspects nobody.

## Measurements

Uncompiled, on 24 shared cores with a load of 100 to 270, and so pessimistic. Seconds from the timeout until a client of the lost host's node is served:

| History check | Timeout | Median | Worst | Faults |
|---|---|---|---|---|
| 7 nodes, 3 daemons, two replicas | 5 s | 3.9 | 5.8 | 4 |
| 7 nodes, 5 daemons | 5 s | 5.7 | 9.1 | 7 |
| 7 nodes, 2 daemons and the launcher | 6 s | 4.7 | 7.7 | 13 |
| 7 nodes, 3 daemons, no launcher | 30 s | 5.2 | | 1 |
| 100 nodes, 3 daemons | 10 s | 9.3 | 10.3 | 6 |
| The same, after the three changes below | 20 s | 7.4 | 8.9 | 6 |

The first row with 100 nodes missed the target of 10 s. A daemon now starts the next supervisor's imports after half the timeout, skips
suspected hosts in its periodic poll, which could block it for 3 s, and the first proposer waits 0.5 s less. They were measured only together, once,
under another load. What remains is the restart of all nodes with their mirror sessions, and the copy of each moved store. Both grow with the run,
so 1,000 paced nodes or gigabytes in custody will probably miss the target; neither was measured. Renaming a mirror to a store would avoid the copy.

`verification.overload_check` ran 60 nodes, 3 daemons and 40 busy processes on two cores for 20 minutes, and froze a disk for 45 s in every 105. The run lagged
by 493 s. The slowest of 4,021 heartbeats took 4.7 s, and no lease was lost.

## Wrong guesses

- A host that heard nobody removed itself from the cover, and so reported nothing. A minority now names its missing voters directly.
- New connections to a starved daemon took over 3 s, which was the connect timeout of heartbeats too. It now scales with `failover_timeout`.
- A failover began an epoch on an empty disk that had the only replica, and so failed a run that could have waited (model).
- A node that had detected a rollback moved home in the next `resume`, away from its watermark, and served from the old store (model). Nodes now
  move home only from an epoch that has started and not failed.
- A restore that was detected between planning an epoch and installing it was ignored by that epoch (model; a fault of the restore rule).
- The first report of an unclosed run was empty, because the export refuses a ledger without END.

## What the model reported

The 40,000 seeds from 200,000 with `--failover` confirmed 667,793 requests, and 659 ended at the stated limit. Seven were reported, all after disks were restored or copied.
An independent tester minimized them and two others, and listed what each surviving disk held. None was a fault of the product.

| Seeds | Trace | What the survivors held | Correction of the model |
|---|---|---|---|
| 202853, 216169 | A store is erased and a mirror restored; `resume` ends in a failed run | No read quorum | The liveness check expects that refusal if the resume itself reveals a real restore. |
| 118533 | A host is restored and the other erased; later its store is restored again | A version in shared memory from after the loss | A version witnesses only the commits that it covers. |
| 209610 | Both hosts are restored, one from a backup taken during a commit | One store had the frame, with no watermark, confirmation or mirror: the state after a power loss | After a rollback, such a frame is no reason to keep a host. |
| 203528, 236755 | The run directory is restored in place, and the sole host is erased | The epoch's choice, but neither its deployment nor its start: the state after a launcher dies before it deploys | `is_deployed` of a restored directory counts only for the epoch that it names. |
| 231862, 235197 | An old copy of a host is listed; the original is overwritten by another copy, catches up, and is lost with the mirror | Nothing on any host that answered | A replaced host stays replaced while its disk has that name. |
| 1923, without `--failover`, at 224d6545 | A sole host is restored while a rebuilt directory's `resume` is under way | The original directory knew of the deployment, but has no vote, and that `resume` could not reach it | It is no witness for that `resume`. |

Seed 1923 stopped failing only because its schedule changed; 3 of 700 variations of its trace still failed. In it, the original directory's own `resume` vouched for the restored
host. Without that, the other `resume` counts the host on its next attempt, since all voters answer, so a check of the voter's incarnation would gain nothing.
