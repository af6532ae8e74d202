# Bulk behind a declined expedited bundle

## Problem

A full relay declined an expedited bundle, drained, and stored the bulk that was already in flight. On a
link with 22 minutes of delay, 620 MB passed a 900 kB bundle. The audit checked only the order of
transmission, so it passed.

## Options

Only the last was built.

| Option | Problem |
|---|---|
| The sender pauses bulk until each expedited block is confirmed | A round trip of idle link per expedited bundle, also without any refusal |
| The receiver declines bulk until that bundle arrives | It does not know the bundles of a refused block, and the bundle may be rerouted or expire |
| The same, until the sender's status withdraws the refusal | One and a half more round trips, and state that a lost signal strands |
| Each bulk block names the oldest unconfirmed expedited session | |

The sender starts bulk only while no expedited bundle waits for that hop. So every refusal before the
named session has been handled, and any other may be unknown to the sender. The receiver keeps one
durable number per neighbor, the latest expedited session that it declined, and compares. There is no
timer and no message; a checkpoint grows by about a byte.

The comparison is made at custody, not at the reservation, because the refusal can come while the bulk
block is open. With one number, a bulk block that started earlier and awaited a repair may be declined too.

A resent bundle that loses a segment would be overtaken again. After a refusal, the sender therefore
pauses lower priorities until the resent block is reported complete.

## Result

In the five directed cases no later bulk is stored first. A 10 MB bundle with a lifetime of an hour still
expires, since its second transmission arrives 66 minutes after its submission.

The audit's `priority.overtaken` joins the receiver's refusals with the sender's transfers. It fails
the ledgers of 12d4a8f for those cases. It does not judge the repair of the resent block; a test does.
