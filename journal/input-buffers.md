# Input buffers

## Problem

A short block reserved its storage only at its checkpoint, which [saves a frame](block-cost.md). If the
checkpoint was lost, the data stayed outside the budget for a round trip, for up to eight blocks per
neighbor. A hub with 200 distant neighbors and 20% loss held 6.5 times its budget.

## Options

Only the last was built.

| Option | Problem |
|---|---|
| Every first segment reserves | One more frame for most blocks of the 1,000-node plans |
| Charge buffered bytes as they arrive | A batch would no longer behave as its segments do, so digests would depend on batching |
| Discard the buffers when the store is nearly full | The same: the result depends on when each segment arrived |
| A fixed buffer per link, set aside from the budget | |

A buffer holds one block, so a lost checkpoint followed by another short block costs a repair of the
whole block. That is cheap with a short delay and expensive with a long one, so long links have no buffer
and pay the frame. The buffers of a node take at most 1% of its budget.

At first a short block that preempted another also replaced it, which lost data on a link without loss.
The history check with `--full-relay` found expedited bundles behind later bulk, 16 of 26,643. The sender now
uses the buffer for one unfinished block at a time.

## Audit

The ledger has no record of buffered data. `storage.unreserved` infers it: a first transmission that
made no reservation, followed by a resent checkpoint that made or refused one. What exceeds the link's
buffer counts against the free storage.

| Neighbors, budget, loss | Sampled peak at 12d4a8f | New audit of that run |
|---|---|---|
| 2, 12 MB, 0.1% | 0.96 of the budget | Passes |
| 3, 3 MB, 20% | 1.03 | Fails |
| 58, 12 MB, 0.1% | 0.99 | Passes |
| 58, 12 MB, 5% | 1.59 | Fails |
| 58, 12 MB, 20% | 2.57 | Fails |

We first looked for a check within one ledger: bytes stored later, less bytes received later, must have
been reserved. At a full hub most blocks are refused, which hides the difference.
