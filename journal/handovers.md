# Partial custody and selective resending

## Problem

A tenth of Halcyon's science took 20 hours. At 0.1% loss, 94% of 4 MB blocks need a repair. The
blocks of a track's last round trip waited for the same station's next track, a day later, because
they were rerouted only if their lifetime required it.

## Result

Halcyon seed 101, 22 minutes. Waste is all airtime except first transmissions. The five runs shared
one core of a loaded machine, so only the ratios of the CPU times count.

| Partial blocks | Selective resend | Bulk p50 / p90 / p99, h | Waste, min | CPU, s |
|---|---|---|---|---|
| (3c0d295) | | 1.83 / 20.1 / 23.1 | 110 | 12.4 |
| off | off | 1.83 / 20.1 / 23.3 | 114 | 8.2 |
| on | off | 0.98 / 1.85 / 22.4 | 97 | 10.1 |
| off | on | 1.83 / 3.09 / 5.48 | 457 | 8.6 |
| on | on | 0.99 / 1.86 / 4.03 | 108 | 10.1 |

Partial custody divides a block's range at every loss: `STORE` records rose from 66,000 to 174,000 on
seed 7. A receiver therefore waits for a repair that the plan promises within 30 s, which keeps the
ranges of rover passes whole. Finding the bundles behind a gap costs a 2-byte pointer per segment. An
index in the checkpoint would not fit an extension's 255 bytes, and a search for a primary block
with a valid CRC could be misled by a payload that contains a bundle.

## Signals with a scope

A signal used to prove a loss only with a flag that said "no earlier signal is in repair". That is
false once signals take several routes. Options:

- Repeat all unconfirmed acceptances in every signal. With three holes per block and a 44-minute
  round trip, that is about 500 ranges or 6 kB per signal. Rejected on paper.
- Number the signals. One that a relay's crash destroys leaves a gap for good. Rejected on paper.
- Each signal is complete from a stated custody ID on (chosen). It normally lists only what is new,
  and a query lowers the scope. The same property lets routine signals be green.

## When is an unanswered block lost?

The measure is the share of bundles stored twice at one node, which should be under 0.1%.

1. **Its report is overdue.** Halcyon's p99 was 3.2 h (seed 7), but `solar-system` had up to 0.45%,
   and `mars-relay` over 1%. The wrong guess: an outage first destroys the reports of blocks that
   have arrived.
2. **Assume that an outage affects both directions,** and spare the blocks that left before its
   estimated start. The duplicates fell by about half. Outages of the return link alone defeat it.
3. **Add a summary signal at each contact's end,** and a better estimate of the start. No gain.
4. **Ask** (chosen). On a long-delay link the sender needs a signal that omits the bundles, and sends
   one query when the contact ends. Both heuristics were deleted. Halcyon's p99 is 3.8 h on seed 7.
   Of 32 new plans, 27 are under 0.1% and three more under 0.14%. In the other two (3.9% and 12.9%),
   the traced revisits came from holds for credit, routing loops, and answers that a second outage
   destroyed.

The price: the blocks of a lost track wait for its planned end and a round trip, because a query
sent earlier would take the dead link. If the answer's route fails too, the bundles are duplicated.
Making expedited bundles wait likewise doubled their p99 on `mars-relay` (1.26 to 2.48 h), and always
resending them broke the limit, so they are resent without evidence only if that saves an hour.

## Other findings

- After a silent contact, one probe and then the other checkpoints cost the next contact two round
  trips. Queueing all checkpoints raised congested plan 5 from 8,666 to 8,810 MB.
- Reviewing every open block every two minutes made `relay-overflow` take over 50 s. With periodic
  reviews for expedited blocks only, and one failed route search standing for similar bundles, it
  takes 9.8 s (10.8 s at 3c0d295).
- A checkpoint can overtake data. Delaying the repair at the sender needs plain data to trigger a
  report, which batches cannot reproduce exactly. The sender instead states a reorder time in the
  checkpoint, so the channel knows when the receiver will act.
- A test with random reordering found a hang: late data completed a block, a repeated checkpoint drew
  the old report with gaps, and its acknowledgement closed the session.
