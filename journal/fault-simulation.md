# Fault simulation

The audit checks safety only: a network that holds a bundle forever passes it. The simulation
therefore ends most scenarios with days of good contacts, and requires full delivery and empty
nodes. That requirement found every bug below. No seed ever had an audit violation or an exception.

## Bugs

`tests/protocol/test_liveness.py` has a reduced scenario for each of 1 to 9, which fails without the
fix.

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | An empty neighbor refused a block forever | A configured `block_size` made the block's charge exceed its budget | A block takes at most half of the neighbor's shared limit |
| 2 | A green bundle was sent 1,713 times | On parallel one-way links the green end of block overtook the red part, and the receiver closed the session | Close early only on a single link |
| 3 | A destination filled up with first fragments | A run covers one fragment offset, so sources sent offset 0 of every submission first | Dispatch and recover fragments by submission |
| 4 | The same, with many sources or after losses | No admission control for reassembly | See below |
| 5 | A submission that fitted its destination was never reassembled | Its last fragments needed the expedited reserves | If the forecast exceeds the shared limit, local deliveries may use the whole budget |
| 6 | A node with one large bundle refused a 1-byte delivery | The bundle occupied the reserves | As 5 |
| 7 | Refused fragments were resent every few seconds and starved the bulk fragment that would have freed the storage | The sender took its own bytes in flight for a full neighbor, and rerouted at once | Judge a refusal by the advertised use alone |
| 8 | Export sessions and their payload extents remained | Plan timers wait for the next contact, and there was none | After a link's last contact, cancel what cannot progress |
| 9 | Cancellations remained | No return contact, so no deadline | Discard them once sent |

One `sabr` run also held nine bundles without a route or a retry time, although a route existed. The
suspected cause was a sub-second backlog that marked no window as limiting. The router's handling of
such backlog has since changed, and no current seed shows the symptom.

Under default settings, 2 to 9 can all occur.

## Admission of fragments

| Rule | Result |
|---|---|
| None | Frequent among the 27 stalls in the first 2,000 seeds |
| Reserve every open submission in full | A relay filled up with refused fragments while the missing ones were behind it (1 of 3,000 seeds) |
| The submission must fit beside the other assemblies | The destination's own outbound bundles never drained (1 of 1,200 seeds of a variant with only fragmented flows) |
| The missing fragments must fit in the free storage | Twelve senders in lockstep blocked each other with their block reservations |
| The same, not counting block reservations (chosen) | No such stall in 10,000 seeds or in the variant |

The chosen rule is the banker's algorithm reduced to one comparison: the submission that last
received a fragment can complete. It is no proof of liveness, since a relay could still fill up with
refused fragments; [storage-deadlock.md](storage-deadlock.md) covers that case.

## Interleaved batches

In 15 of 2,000 compared seeds, a checkpoint overtook a batch of its own session, on a parallel link or
after a delay drop, and the report omitted segments that had in fact arrived. This was first classified
as a limit, on the guess that exactness needs one frame per segment wherever a faster link exists.
It does not: only segments that arrive after the earliest possible later segment must go singly, and
a batch is also cut where an earlier checkpoint of its session lands. The first fix still left 3 of 800
seeds, because a parallel link takes over a preempted session while its last segment is radiating.
Now all 2,000 are equal. Resequencing at the receiver was rejected: it hides reordering that real
links have.

## Wrong guess

The first version compared one-segment batches on runs with unscripted deaths, and 23 of 400 seeds
differed. A death drops the frames already emitted and restarts the node at its last event, and both
depend on batching. The comparison now omits the deaths.

## Results of the fourth release

From `--first 5100000`, none of 10,000 default seeds fails; they have 19.9 million events, 29,571 scripted
crashes and 32,207 unscripted deaths. Nor does any of 1,000 with `--congested` or 300 with `--clients`.
