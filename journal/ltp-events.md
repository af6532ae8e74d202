# LTP reports events

## Problem

The imports of `protocol` were acyclic, but LTP called the bundle layer through five abstract classes,
and custody called its owners through two more and a dictionary that created neighbors. A custody
transfer could thus be abandoned in the middle of a session's method. Calls traced in the audit's
test scenarios formed one cycle of 36 modules, not counting the firing of timers.

## Design

Sessions append events to one queue per node (`ltp/events.py`), which the agent drains after LTP has
returned. Callbacks that returned a value needed another form:

| Callback | Replacement |
|---|---|
| May this block reserve storage? | An argument of `receive_batch`; an event reports the opening or refusal |
| How much of the reservation has ended? | The neighbor keeps the reservations |
| Is the block worth repairing? | The repair is queued, and the event's handler may cancel the session |
| Which bundles wait? Open a block | `LinkScheduler`, in the bundle layer, drives the transmitter |
| The status block of a signal | The timer emits `SignalDue`, and the neighbor passes the block |

Returning a list from each call was not built: timers would need a return value too.

## Results

It costs about 1% of CPU time ([block-cost.md](block-cost.md)). The ledger of a 120-node `multihomed`
run is unchanged, and Halcyon's week has 638,433 events instead of 638,442. A session may be closed
while its event is pending, so closing and cancelling are idempotent.

LTP calls nothing in the bundle layer. Seven of its modules still call each other.

## The bundle layer

A cycle of 24 modules remained above LTP. Five upward calls are now gone, with equal ledgers on 60 fault seeds:

| Call | Replacement |
|---|---|
| A holding's timer called the agent | It emits `HoldingDue` |
| Expiry called the agent to dispatch reports | `Forwarder.dispatch_range` |
| Eviction called the neighbor for its ranges | It reads the queues and transfers, which are below it |
| The custodian called the recovered backlog through an interface, and that called the forwarder | The agent owns the backlog, and moves its late ranges |
| A queue called delivery for each range | The queue starts the timer |

`tests/verification/test_call_graph.py` traces calls between classes, and requires that none of 15 components is in
a cycle. Cycles remain among data structures: a range and the queues that own it, with the placeholders that the
custodian expands (12 classes); a route and its loads; and a transfer, a signal or a session and its table.

Queues without hooks were rejected on paper. A queue that empties must leave its links' heaps before the next
segment is chosen, so a work list would change the priority check, and every reader would need a test for stale entries.
