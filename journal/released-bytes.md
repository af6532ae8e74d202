# Released bytes across a kill

## Problem

An unpaced node keeps a released bundle's bytes until its neighbors have synced past the release
([exact recovery](exact-recovery.md)). A trace of the system calls of a chain a, b, c, d, with 300 ms
added to each sync of one node, showed that a kill broke this. There were three causes.

1. A restarted node claims no extent, so its first allocation punched a hole over the whole file. A
   checkpoint did so for all that it did not know.
2. A restarted next hop replays its log, syncs, and publishes that it has nothing unsynced. But it had
   signalled custody for events beyond that log.
3. The committer applied the last confirmed time to new releases. If all neighbors had been idle, that
   time was infinite.

The trace shows the first; the other two were found by reading.

## The earlier process's bytes

| Option | Verdict |
|---|---|
| Wait for the neighbors' syncs before the replay | Still destroys the copies in custody, until the replay ends. |
| Adopt the stored locations in the replay | Needs no second copy. But a checkpoint's extents conflict with later ones, a bundle can visit twice, and a second kill finds the records of an earlier time. Not built. |
| Keep the file until the copies held at the kill are released | One long-held bundle keeps a whole file per kill. |
| Keep the file for one plan hour beyond the kill (chosen) | One number in the allocator. The copies take twice their space meanwhile, so a full disk ends it early. |

The hour is slack. Safety comes from the other condition, that the node has synced its regenerated
copies and its neighbors theirs.

## A next hop that is behind its own signals

| Option | Verdict |
|---|---|
| The restarted node publishes its progress until it has caught up | A scripted crash waits for the same time. If both nodes are catching up, they deadlock. |
| The sender waits until its retained frames are logged | A node that is down or idle logs nothing, and would block all reuse for hours. |
| Each node publishes the time of its earliest output that its log does not cover (chosen) | That output is a real event, so the log always passes it. Only reuse waits for it. |

A node also waits for its own log, which cures the third cause and keeps a checkpoint's extents intact.
These times are in shared memory, so they do not survive a power loss.

## Measurements

Payloads destroyed before the next hop's sync, of 23,820 releases, per run:

| Killed | Slow | Before | After |
|---|---|---|---|
| b | c | 49, 264, 181 | 0 in 6 runs, one of them on two hosts |
| c | d | 178 | 0 |
| c | c | 0, 0 | 0, 0 |

Later reuse had no measurable cost on a loaded machine. One Halcyon day with real payloads, compiled,
alternately: 38.3, 35.6, 36.6, 37.4 and 40.2 CPU seconds before, and 39.1, 39.0, 39.1, 35.6 and 36.6
after. Three earlier pairs were 42.0, 38.0 and 40.7 against 38.4, 46.8 and 46.1, with a peak disk use
of 7.0 to 7.5 GB against 6.9 to 7.7 GB.

## Left as it is

The release record still precedes the next hop's sync, in about 60% of those releases.

A killed node's replay commits the records of copies that it has since released, without writing their
bytes again. The trace counts these as "bytes not synced before commit": 100 to 250 if the killed node's
disk is the slow one. One count of 18 with b killed and c slow was at first unexplained. It is the same
effect, and needs only a kill while b's frame log is ahead of its store. Eleven more runs gave 14, 24 and
nine times 0. For all 38 copies:

- The record was in b's last log frame of the replay, and its location had never been written.
- The killed process had written the bytes elsewhere, and the restart had synced them before that frame.
- 32 were released in the same frame, which is atomic. The other six were released in the next one. Until
  then the store had the value `unwritten_payloads`, with which a recovery generates all payloads again.

So no recovery reads such a location. The trace's rule is stricter than the design: it should exempt a copy
that is released in its own frame or before that value is cleared.

## No test noticed skipped syncs

The power-loss test replaces `fdatasync`, so it passes when the real call does nothing. Now one test
expects the kernel's error for `/dev/null`, and two copy each file at its syncs in node processes, and
look for the payload and the record in those copies.
