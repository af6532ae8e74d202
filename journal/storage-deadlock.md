# Storage deadlocks

[Storage classes](storage-classes.md) and a smaller eviction have replaced this design.

## Problem

The reserves of a budget fit submissions of up to an eighth of it. With larger ones, 24 of the first
30,000 seeds of the [fault simulation](fault-simulation.md) deadlocked until expiry. Clients can
reach the same state, because no forecast sizes the reserves for them.

| Seeds | Final state |
|---|---|
| 11 | Two neighbors each hold a submission for which the other has no space at all |
| 10 | Space exists, but in a reserve, or at a node off the route |
| 3 | A relay is full of fragments that the destination refuses; those that it needs are behind the relay |

## Options not built

| Option | Why not |
|---|---|
| Refuse submissions above the reserves | 9,005 of those seeds have such a submission and two finite budgets, and 99.7% of them drain. A 10 GB file on a 16 GB rover would be refused. |
| The destination grants space before the source accepts | Acceptance would wait for a round trip of hours. |
| Order submissions by their forecast times, without messages | A node cannot tell a refused submission from a late one, so one refusal blocks both directions. |

## Options built

We had concluded that two 100 kB nodes cannot swap two 70 kB submissions. They can, in fragments: each
one that leaves makes space for one that arrives. So the source chooses a fragment size that leaves a
slot free, and deadlocked nodes exchange bundles.

| Design | Deadlocks |
|---|---|
| The oldest submission wins, and a destination evicts partial assemblies (`experiments/evict_assemblies.patch`) | 15 of 15,000 |
| Instead, the destination promotes the assembly that is nearest to completion | 22 of 30,000 |
| A report also counts senior bundles that are queued, in flight or deferred by the router | 3 of 40,000 |
| Evict only when the slot is in use; commit the releases; do not resend fragments that cannot be reassembled | 0 of 50,000 |

The first two rows had the same bug: a node withdrew its report as soon as it had queued the senior
bundles, so the neighbor stopped yielding before they arrived. They are therefore no fair comparison.
The second design was kept because it needs no link back from the destination, and no copy that leaves
its destination.

The last row was not enough. A hand-written test with one relay still deadlocked, so we added a harsher
generator: lines of two to five nodes of 100 to 400 kB, with opposing submissions of up to 85 kB.

| Design | Deadlocks on lines |
|---|---|
| As above | 6 of 399 |
| Also evict to a third neighbor; every relay must fit two bundles | 4 of 1,995 |
| Every node must fit eight bundles | 2 of 2,994 |
| With the two corrections below | 3 of 3,000 |
| A third neighbor needs one free slot instead of two (chosen) | 1 of 3,000 |

This is recovery, not a proof of liveness. In the remaining cases, adjacent nodes had both lost their
slots to fragments of unequal sizes. The last row was designed from the failures of the same seeds,
so it is optimistic; with it, 0 of 6,000 seeds of the fault simulation fail. A crash can also use up a
slot, by leaving a copy of an exchanged fragment at both nodes.

## Lost slots

On 8,970 lines, that design deadlocked 5 times. Each time some node had ample space, so the fault was
not a lack of storage. `fault_simulation --congested` is harsher: it adds rings, trees, passes, loss and
crashes during the exchange. That design failed 15 of its first 6,000 seeds. The causes, and the failures
in 3,000 seeds with only that change removed:

| Cause | Change | Without it |
|---|---|---|
| Only a neighbor with space was told of an eviction, and the flag dropped while the block was in flight | Every neighbor hears the demand, and passes it on with a hop count | Not separable; 0 with the demand cut off after two hops |
| All evictable bundles were fragments that their destination refused, or were at their destination | Any bundle can be evicted, and is accepted if it fits | 12 |
| Crashes restored up to 11 released copies, and a duplicate needs a reservation to be recognized | Probes, which reserve nothing | 3 |
| A refused bundle alternated between two full neighbors, so neither was overdue | A neighbor counts as full until it accepts something | 1 |
| A retried submission took the slot that a neighbor had lent | Submissions leave three slots beside such a neighbor | 0; seed 61,006 needs it |

We expected the demand's range to be the main cure. It was not: what mattered was that nothing is
exempt from eviction, which the second design of the first table had given up. Evicting the most senior
submission as readily as the others made it circle between two nodes, so it now goes last.

Each later batch of unseen seeds found rarer causes:

| Seeds | Failures | Cause | Change |
|---|---|---|---|
| 20,000 to 39,999 | 3 | On a ring, two relays held the same submission for each other, and neither yielded | The lower index yields |
| 40,000 to 64,999 | 1 | With fixed timers below the round trip, every refusal came after its timeout and was ignored | A late refusal also holds the bundle |
| | 1 | The neighbor had lost its slot without reporting a stall | Its advertised space decides |
| 70,000 to 99,999 | 0 | | |

Not built: a list of held bundles in the signal, in place of probes. It would save their airtime, but a
release would no longer follow from a transfer, which the audit requires.

This is still not a proof. Free space is conserved by an exchange, but fragments of unequal sizes can
spread it so that no node has a whole slot.

## Detection

A test that involves only two neighbors would also fire in a chain of full relays that waits for a
contact, and send bundles backward for nothing. The distance count stays below its limit in such a
chain, if it is shorter than eight hops. Stalls are reported only after 15 minutes, so a network
without long holds sends the same signals as it would without this mechanism.

## Corrections

**Every signal to a stalled neighbor sorted the backlog.** A chain of two full relays behind a source
with 2,000 bundles sorted 7.2 million runs and took 17.0 s of CPU time, uncompiled. Only deadlocked
nodes need the order, and the others cache whether they can drain: 5.8 s (one run each).

**The sender starved the awaited submission.** The destination kept space for it, which the sender
took for free space. It filled its credit with other fragments, which were declined, so the awaited
ones left once per pass through the backlog. The sender now subtracts that space. The table has the
time to deliver 100 submissions of 300 kB to a 1 MB node at 1 Mbit/s with `sabr`.

| Delay, loss | Unfragmented | Before the correction | After |
|---|---|---|---|
| 60 s, 5% | 23,859 s | 45 delivered in 90,000 s | 28,156 s |
| 60 s, 0.5% | 14,656 s | 59,071 s | 16,251 s |
| 1 s, 5% | 1,876 s | 5,200 s | 1,328 s |
