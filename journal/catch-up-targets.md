# Keeping the evidence that a disk is old

The targets and the 5 s wait have since been [replaced](three-replicas.md#restores).

## Problem

Five hosts: a has the nodes, and their mirrors are on the others. Host a is restored from a backup, and b is lost. The other three are a
majority that did not restart, so a rejoined, and each node with a surviving mirror caught up. `resume` without b then found no replica
that was behind. The nodes whose mirrors were on b continued from the backup, and the audit passed without their later bundles.
A mirror on the restored host that its node brings up to date has the same effect.

## Options

Only the last was built at first; [a marker](#restores-under-a-running-daemon) came later.

| Option | Result |
|---|---|
| `resume` distrusts every replica that has not met its peer since a restart | A reboot beside a lost host would need `--force`, although no disk is old. |
| The restarted host waits until all its peers answer | A peer can still fail after one store has caught up and before another has. The model finds that with "catch-up targets" disabled. |
| A node or mirror marks the disk when it catches up | Each replica then needs a record of whether it was compared before or after the mark, in both the store's recovery and the mirror server. |
| The host waits only if the peers that answer show an old disk | A peer that was cut off at that moment can return and erase the evidence. That needs two silent hosts, so seven voters. |
| Record the peers' numbers as the stores' watermarks | A peer's last frame may never be confirmed, and a false watermark fails the run for good. |
| **The host waits for all peers, and if it is behind, records their last sequence numbers** | Chosen. Nothing clears the record: a replica that reaches its number suffices again. |

The target is the peer's last frame, not its last confirmed one, which lags by a commit. A target that is too high matters only if the
other replica is lost before the next commits.

## Consequences

- `describe_outdated_store` is the one comparison, for `resume` and for the daemon. It replaced two checks in `resume`, each with its own
  reading of the hosts, and the condition that only hosts without a trusted daemon and a supervisor were compared. It still has two
  kinds of evidence: an omitted host's later commits, and an old disk.
- An old disk beside an empty mirror now fails the run, where its node used to continue from the backup.
- With five voters or more, a host that restarts while one of its peers is down starts no process until the peer is back or `resume` omits it.
  Its nodes with other mirrors used to continue. With three voters, it waited already.
- Each `resume` that plans an epoch reads every replica's active log segment twice, and the daemons do so again. One reading of nine
  Halcyon replicas with 2,835 frames took 22 to 37 ms of CPU time. A first start reads nothing.

## Restores under a running daemon

No daemon restarts, so [nothing compared the replicas](bugs/restore-without-disk-check.md). Now a store or mirror that lacks a frame
which its peer has confirmed syncs `control/old-disk` before it catches up. `_has_old_disk` reads that marker as the evidence itself.
The daemon repeats `check_disk` until all peers answer, records the targets, and deletes the marker. No replica needs a record of its own.

| Option | Result |
|---|---|
| The replica waits for `check_disk` | One dead peer would stall the nodes whose mirrors answer. Rejected on paper. |
| Each other replica's target is its own last frame plus 1 | A mirror passes that number in the middle of a catch-up, and an idle, current store never does. Rejected on paper. |
| A marker, and an immediate catch-up | A restored mirror caught up and confirmed commits, and its node's host was lost before the daemon's check. `resume` refused a current copy. |
| **A marker, and a wait of up to 5 s for the daemon's check** | Chosen. Safety depends only on the marker. |

- An empty or corrupt replica, one of an epoch before the required one, and one that lacks only unconfirmed frames create no marker.
- Nor does a replica whose target covers the frame, or each catch-up after a restart would make the whole host old again. That misses a
  second restore, from a backup taken between the check and that catch-up, if the replica has had no confirmed commit since.
- If a peer is lost before the daemon's check, `resume` without it needs `--force`, although the host's other replicas may be current.
- A node that sees no evidence does not wait. If its mirror was emptied too, it can continue from the backup before another replica finds the disk old.

## A wrong guess

The oracle's first version took any write of confirmed frames on the restored host for a catch-up, including the seeding of a new mirror.
It reported 4 of 2,500 schedules, in which the only evidence was on an unreachable or restored host.
The second reported 2 of 12,000, in which a listed copy of the other replica's host was outdated too, which is the stated limit.
