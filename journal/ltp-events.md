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

LTP calls nothing in the bundle layer. Seven of its modules still call each other. Above it, a
cycle of 24 modules remains. Without the expiry timer's callback from `Holding` to the agent, it would
be three:

- Eleven modules of custody and forwarding, because moving a range calls its queue's subclass.
- `neighbor`, `reception` and `eviction`, through `list_outbound_ranges`.
- `agent` and `expiry`, through `dispatch_range`.
