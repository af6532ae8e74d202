# Keeping the evidence that a disk is old

## Problem

Five hosts: a has the nodes, and their mirrors are on the others. Host a is restored from a backup, and b is lost. The other three are a
majority that did not restart, so a rejoined, and each node with a surviving mirror caught up. `resume` without b then found no replica
that was behind. The nodes whose mirrors were on b continued from the backup, and the audit passed without their later bundles.
A mirror on the restored host that its node brings up to date has the same effect.

## Options

Only the last was built.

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
- Files that are restored under running nodes pass no such comparison, because no daemon restarts. If a node catches up and
  another one's mirror is then lost, only clients witness the rollback. That is an [open bug](bugs/restore-without-disk-check.md).

## A wrong guess

The oracle's first version took any write of confirmed frames on the restored host for a catch-up, including the seeding of a new mirror.
It reported 4 of 2,500 schedules, in which the only evidence was on an unreachable or restored host.
The second reported 2 of 12,000, in which a listed copy of the other replica's host was outdated too, which is the stated limit.
