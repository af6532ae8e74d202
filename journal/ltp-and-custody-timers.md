# LTP checkpointing and custody timers

## Taken from LTP

- The last red segment is a checkpoint; each new checkpoint draws a report whose scope follows
  RFC 5326, 6.11; a repair resends only the gaps and ends in a checkpoint.
- A timer starts when its segment leaves, not when it is queued.
- The RFC suspends timers on link-state cues. With a contact plan the same effect is one computation:
  the deadline is the first return-contact instant after the expected arrival, plus the delay.
- Discretionary checkpoints save at most a block's airtime, 16 s by default, against round trips of 8
  to 44 minutes, and each costs a report and an acknowledgement. They are implemented and off.
- The RFC leaves two hangs open: a split report that is partly lost, and a receiver that never sees a
  checkpoint. Both ends have an inactivity timer.

## A plan that is wrong about the round trip

Considered: (a) exponential backoff per segment, (b) round-trip samples under Karn's rule,
(c) timestamps.

With (a), every block of the first 35 minutes is resent at least once. With (b), a link that has one
open session at a time never gets a sample, because LTP resends under the same serial number. We chose
(c): 18 bytes per checkpoint and 26 per report give each direction's excess over the plan from the
first segment that arrives. Until then, one probe per round trip stands in for all overdue timers, and
the rest are resent only when an answer to a later segment proves them lost, as in TCP RACK.

## Lost custody signals

Resending the bundles is the usual reaction, and costs a 4 MB block for a lost 100-byte signal. Probing
with the oldest block was the first plan, but the router may send that block to another neighbor, so
the probe proves nothing, and a crashed relay's 40 blocks would be recovered at one per pass. The probe
is now an empty signal with a query flag. The answer says whether the neighbor still has earlier signals
in repair; if not, every overdue transfer that it omits is lost, and all are resent at once.

Signals now state their scope instead; see [handovers](handovers.md).

## Wrong guess: a block that has left is safe

At a contact's end, only half-sent blocks were rerouted at first. In the Halcyon week 3 of 2,016
commands then expired: each was lost in the last round trip of a track, and the same station saw that
orbiter again only after the command's lifetime. Now, once a contact's last reports are in, every
unanswered block whose repair would use more than three quarters of its remaining lifetime is sent
again by an earlier route. That delivers all commands, at the price of some duplicates.

## Back-pressure

A plain credit scheme limits a neighbor to its free storage per round trip. A ground station that
drains at once would then need 450 MB only to cover a 30-minute round trip. Credit therefore applies
only while the receiver reports that it is more than half full.
