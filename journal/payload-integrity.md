# Payload integrity, and troubles of the host

## Problem

Each of these was reproduced on node processes at f0a6cc7:

| Experiment | Result |
|---|---|
| Flip a byte of a green suffix at the destination | `recv` saves the wrong file; exit 0, audit passes |
| Flip a byte of one bundle, and kill the node | The node cannot start again; neither `stop` nor `resume` works |
| Receive without acknowledging, and stop | Counted as delivered; `recv` refuses the ended run |
| Pause the destination for 8 s while `recv` waits | 15 of 100 bundles expire |
| Restore one backup twice | Two payloads get the ID `client/rover/earth:1` |
| Offer 100 MB on a 40 MB disk | "84 MB refused at rover: the source's storage was full", exit 0 |

## What verifies a green part

A hop may lose any green segment, so the source's checksum cannot cover it.

| Option | Verdict |
|---|---|
| A checksum per copy, in the custody record and the block | Changes both formats, and version 1 stores lack it |
| The store's checksums of written ranges (chosen) | They exist in every store. The sender verifies each frame as it reads it, and marks one that it cannot repair. |

Those ranges do not serve for red parts: one covers a whole frame, so one bad byte would condemn
thousands of small bundles. Red parts keep the CRC in their header.

A repeated segment used to overwrite the bytes of its block. With custody of partial blocks, a sender
whose copy had been damaged meanwhile could then destroy the receiver's good one. Bytes of client
payloads are now written once.

## Generated payloads

Declining a damaged one would change the digest because of a disk. Generating it again does not, but
could hide a defect in the payload path. So each repair is a ledger record outside the digest, the
verdict names it, and the audit of a run without disks fails on any.

The first version wrote them again without updating the store's checksums, which cover generated bytes
too in a block shared with a client's. The next commit to the mirror then failed and restarted the
node. No promise broke, so only the nodes' logs showed it.

## A paused destination

After the pause, the node runs minutes of plan time before it reads the receiver's next request.

| Option | Verdict |
|---|---|
| Hand over at arrival while a receiver is connected | `recv --count 1` would stop all other bundles from expiring |
| Hold the clock while a receiver has bundles to fetch | With steady arrivals, each step waits for a round trip to the client, so the lag never shrinks |
| Hand over at the last instant of the lifetime, if a receiver is active (chosen) | Changes only the bundles that would have been lost. Their latency then shows the pause. |

Activity is counted in timer ticks, since a deadline would pass during the pause, and is stored, so
that it covers a kill too.

## Bundle IDs after a restored backup

A backup of the whole run directory cannot be detected. Reserving blocks of numbers does not help,
because the reservation is restored too, and random jumps collide in 32 bits. After any restart the
numbers therefore continue from the Unix time in microseconds. This assumes that the clock does not
step back by more than the time between the two runs.

## What a report can know

Only the source, if it never sent the bundle, and the destination know that nothing was delivered.
The first version let a relay state that no copy had gone on from it. Fault seed 50 refuted that: the
relay forwarded a bundle, let it expire, and then received a late duplicate. A relay now speaks only
of its own copy. In a history check with 64 kills and pauses, 33 of 401 reports named a delivered
bundle: 32 said that a copy may have gone on, one that this copy had not, and none denied the delivery.

## Ended runs

Starting the node again to serve `recv` would append to a ledger that is already audited. The client
reads the store instead, with the same code that answers requests in a node, and keeps later
acknowledgements in a file of its own.
