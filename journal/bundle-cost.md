# Cost per bundle

## Problem

Only consecutive, equal bundles of one flow shared their work. Interleaved ones cost about 100 µs per hop,
or 9,900 a second. 45,000 held submissions of 30 fragments took 1.95 GB.

## Options

**Columnar ranges, not built.** A range would index a table of sizes and times. Block layout, payload
placement, partial custody, captures and recovery all assume that a range's bundles have one size, and the
ledger needs a row per distinct size in any case. It would not help the 1,000-node families, where a block
has few bundles, nor client bundles. After the changes below, work per bundle is about half of the CPU time
of a `products` day and a fifth of Halcyon's; the rest is per block and per frame. So this design could still
gain up to 2x on `products`, and several times on one lossless hop.

**Fixed-width store records, not built.** Encoding and writing the commits is 3 to 4% of the CPU time.

**One object per bundle, and shared work per block (chosen).** Costs in compiled code, on a loaded machine:

| Operation | ns |
|---|---|
| Create a native object | 40 |
| Create a `msgspec` structure; read one of its fields | 80; 20 |
| Push and pop a tuple with `heapq`, 1,000 entries | 700 |
| Ledger row with `struct`; with `librt` | 410; 80 |
| Product of large integers as `int`; as `i64` | 80; 3 |

So objects are cheap, and tuples in heaps, route searches and repeated lookups are not. We made these changes
together, and have no figure for each:

- Queues are intrusive heaps, and a range leaves its owner at once.
- The small bundles of one class that are routed together share a route decision, up to 256 kB.
- A transfer keeps its holdings, and applies a signal in one pass instead of one per identifier range.
- All flows of a node that are due share one event and one commit point.
- A neighbor's queues, span and channels are created on first use.

A listed 1 kB submission now takes 21 µs from its source to its delivery one hop away, with virtual payloads, in one
process on a loaded machine. The profile of `products` is flat: garbage collection and the timer heap lead with 5% each.

That figure misled us. With real payloads and node processes, the whole command takes 45 µs per submission
on a quiet machine (`benchmarks/listed_hop.py`: 22,100 to 22,800 a second, and 7,500 to 8,800 with 64 kB).
Payload layout, placement and verification are also per bundle, and take about 40% of the CPU time. The
target of 100,000 a second therefore needs the columnar ranges that we had set aside
([listed-ranges](listed-ranges.md)).

## Fragments

Fragments were split into one range each, so that a submission's fragments left together. Now the queue
takes one bundle at a time from a range of fragments. Routing whole ranges would be wrong: the first
fragments of all submissions would book the early contact. So fragments with a route are routed by
submission and then rejoin their predecessor, and those without one stay whole. The 45,000 submissions now
take 302 MB in the largest process, and 3.3 s.

## Routing at the aggregation tick

Coupled nodes wait for the slowest one in each plan second, and route searches at reception were the slow
events. A received bundle now waits for its aggregation tick, if its class's latest route is still open
then. On `multihomed` with 1,000 nodes, the sum over seconds of the slowest node's CPU time fell from 673 to
602 µs per plan second (one run each). We had estimated 1.5 to 2 times. A class whose route has closed is
still routed at once, because waiting could miss a last contact.

## Hubs

A 1,000-node `mars-relay` plan fell to 75x once its orbiters were short of storage, which no small plan had
shown. Each release checked the credit of every neighbor, and each overdue signal sorted all held bundles.
Checks now wait for the neighbor's contact, and reviews are spaced in proportion to their cost. Rerouting then
took 64% of the orbiters' time. So bundles from different sources now share a decision if its route leads none
of them back, and a blocked queue is held as a whole if its first eight bundles find no other route.

The pressure began at a ground station, 78% of whose store was reserved for blocks that awaited repair. Its
credit then limited the trunk to one store per round trip, so it now advertises none in that state. That moved
the slowdown from plan hour 4 to hour 6, where the plan still runs at 46 to 73x on a loaded machine. A third of
the orbiters' time is then routing, mostly the search for detours, and the rest is spread over signals and
blocks. This is unresolved.

## A wrong turn

A source deferred up to 16 MB while its link idled, which overfilled a contact. A limit of 2 s of airtime cured
that, but raised Halcyon's stored ranges from 174,000 to 209,000. The limit is now 8 s.
