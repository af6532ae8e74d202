# Ranges of listed submissions

## Problem

The `products` week has a million distinct submissions, of which 826,000 are packets of about 450 bytes. Each
had its own header, holding, expiry timer, queue entry, block entry and store records at every hop. Two rounds
of making those cheaper ([bundle-cost](bundle-cost.md), [fixed-width-records](fixed-width-records.md)) left the
week at 71 s.

We bounded the gain first, by editing the traffic. Virtual payloads, an eight-core VM, one run each:

| Packets | Wall time, s | In one process, s |
|---|---|---|
| As listed | 97 | 100 |
| Replaced with periodic flows of their mean size and interval | 56 | |
| Removed | 50 | 30 |

So bundles were half of the time, and no work on them could reach the target of 20 s. The busiest node had only
a seventh of the nodes' CPU time, but on average just 1.1 to 1.4 nodes ran. A pass moves hours of backlog along
one chain of nodes, and none can be more than a lookahead ahead of its neighbor, so their times add up.

## Options

| Option | Verdict |
|---|---|
| Cheaper objects and timers | The profile is flat; no function had more than 5% |
| Ranges that index the plan's list of submissions | Not built. Every relay would need prefix sums of whole flows, and would read a bundle's size from the forecast. |
| A table in the header (chosen) | Frames, store records and checkpoints carry it without a change, and it is freed with its bundles |
| Ledger records for such ranges | Not built. It would change the format and every reader, and the audit would have to trust the table. The audit's 25 CPU seconds overlap the replay. |

We had twice set this design aside, because about 150 expressions read a range's one size. Only about 25 of
them do accounting. The others decide about routes and credit, where an upper bound is safe. The header's
`length` is therefore the largest size, and three functions subtract what the table says is missing.

The bound must stay small beside a store and a pass, hence the limits of 1/256 of the smallest store and 2 s at
the lowest rate. A receiver that is short of storage admits by the bound repeatedly, as the sender counts its credit.
Expedited submissions are dispatched singly, and the other routers' interface has one size per range, so neither
shares. The limit of 64 bundles was not varied; it keeps a header near 1 kB.

The order within a block changes: as with periodic flows, ranges alternate instead of bundles. Digests of
listed traffic therefore differ from earlier ones.

## Verification

The fault simulation had no listed flow, so `--listed` is new. Its leak check failed in half of the seeds at first,
because it listed the retired extents before a call that retires more. That order was the check's fault, and is corrected.

## What binds now

The week has 260,000 blocks and about a million frames, which took 59 CPU seconds in the nodes, mostly in series.
Loading takes 3 s and the end of the audit 2 s.

A step of a rover and its orbiter takes longer than the 50 µs for which a node polled, so each one slept. Two days on
eight cores, alternately, with slots disabled as on a machine with a core per node:

| Nodes poll for | Wall time, s | CPU time, s |
|---|---|---|
| 50 µs, and the coordinator for 200 µs | 15.0, 13.5, 14.0 | 50, 39, 42 |
| 1 ms, also the coordinator (chosen, if each node has a core) | 13.5, 12.2, 13.2 | 51, 46, 50 |
| Slots, the default on those eight cores | 15.5, 14.6, 15.1 | 49, 48, 50 |
