# Evidence that payloads moved

## Problem

Exact recovery replays frames without their bytes, so a receiver generates whatever is missing. It did
that without a record. With `PayloadMover.send_frame` returning nothing, a run passed with "Every byte
was delivered". Receivers that stored zeros passed too, with a warning about the disk, although 0.1.0
had failed them. [Payload integrity](payload-integrity.md) had foreseen that regeneration could hide a
defect, but only the audit of ledgers in memory failed on it.

A summary must stay the same after any failure, so the new records are outside the digest, the record
count and the verdict of a run that passes.

## What explains a regeneration

These options were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| Any failure in the run | One kill would excuse every link. |
| A window of plan time around each failure | No bound is both tight and safe. A mover is up to 256 MB behind its node, so it meets a dead sender before anyone has recorded the failure. A stream to a dead receiver is found broken only at its next frame, which can be days later. A power loss erases how far the nodes had come. |
| The receiver's own diagnosis, such as "resent" | A defect in the same code can produce it. |
| A cause per block, and a matching failure that other code records (chosen) | Needs no reasoning about time. |

The default cause of a frame is "unsent", which nothing explains. A sender changes it only when it
attaches the bytes, replays its log, or finds the receiver dead. Wrong bytes are never explained: a
flipped bit cannot be told from a defect, so both fail the audit.

A failure record must survive the failures that follow it. Each new process therefore writes its own,
and a host that has lost all its state learns of earlier connections from the other host's hello.

At first, a defect that dropped attached bytes passed on a hop that had any failure in the run. The receiver
[now decides the cause](bugs/excused-payloads.md). What remains: a replay verifies nothing, so if a node's store is lost, the
evidence about its earlier receptions is lost with it.

## Faults that the check would have exposed

- **A reverted release.** A recomputed node wrote payloads only for the copies that it held. A scripted
  crash then reverted an uncommitted release, and the node forwarded bytes that it had never written.
  Tracking those releases in the replay misses the ones before a checkpoint, and a flag in memory misses
  a paced restart after `--fast-forward`. The node now stores a marker, which its next commit point
  deletes; a recovery that finds it generates all its copies.
- **A stop.** A sender that closes looks dead to a mover that is still reading. Nodes now wait for their
  movers when they halt. This was found by reading, and never observed.

## Measurements

| Experiment | Result |
|---|---|
| Both mutations, on node processes | Exit 1, one violation per hop |
| `verification.exact_recovery`, real payloads, up to 7 faults per run | 0 of 90 runs had another summary |
| 4 fast-forwarded runs with kills, on 1 and 2 hosts | All pass, with 1 to 63 regenerations each |
| 6 stopped runs, and 4 undisturbed ones on 2 or 3 hosts | No regeneration |
| Fault simulation | 0 of 600 seeds failed |

## A correct run that failed its audit

Seed 9420 of `verification.exact_recovery` had the right digest, but 290 unexplained regenerations. The senders
had recorded a reconnection to the receivers, and the receivers nothing. That fits a sending host that lost its
stores, with their restart records, after the receivers had closed. A reconnection now counts whichever end of
the hop has recorded it, and the same ledgers pass.
