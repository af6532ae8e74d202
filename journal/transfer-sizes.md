# Bundle and block sizes

## Problem

`imaging` moves 100 TB a week in files of 1 MB to 4 GB. In 1 MB bundles and 4 MB blocks, a terabyte took 100 to 130 CPU
seconds in-process, half per fragment and half per block. No priority's latency may rise by over 1%, and delivery may not fall.

All figures are single in-process runs of the compiled build on a loaded machine, so counts are exact and CPU times are not.

## Fixed sizes

The change is that of the mean latency of the priority that lost most.

| Plan | Bundles; blocks, MB | Events | CPU, s | Latency |
|---|---|---|---|---|
| `imaging`, 20 nodes, 0.57 TB | 1; 4 | 4.82 M | 57 | |
| | 1; 64 | 315 k | 25 | +0.3% |
| | 1; 256 | 201 k | 22 | +0.9% |
| | 64; 64 | 315 k | 3.0 | 0 |
| | 256; 256 | 215 k | 2.0 | +0.2% |
| `campaign`, 8 days before the conjunction | blocks of 4; 8; 16; 32 | 1.34; 1.17; 1.09; 1.04 M | 20; 19; 18; 18 | 0; +0.6; +2.4; +5.6% |
| `campaign`, 6 days within it | the same | 495; 286; 226; 190 k | 14; 12; 12; 11 | at most +0.2% |
| Halcyon, 3 days | the same | 275; 209; 170; 147 k | 3.1; 2.7; 2.3; 2.1 | 0; +1.3; +2.7; +5.4% |
| `products`, 2 days | the same | 441; 390; 366; 353 k | 6.8; 6.6; 6.3; 6.2 | 0; +1.2; +2.2; +4.0% |
| Three contended plans | the same | -70 to -79% at 32 | | Up to +11%; delivery from -3.0 to +1.7 points |

Wrong guess: that 32 MB blocks suit a campaign. They do only while the data has waited for days. On a 2 Mbit/s link, each 16 s
that a block gains cost Halcyon 51 s of mean latency. The 1,000-node families have about two bundles per block, so no size
limit binds there: 32 MB blocks removed 0.04% to 0.5% of their events.

## Blocks

| Design | Result |
|---|---|
| One airtime per priority, from the latency of sampled routes | 2 s for `imaging`, 4 s for `campaign`: nothing for a conjunction, whose backlog the median hides. Rejected. |
| The added airtime is 1/n of each bundle's age and slack (chosen) | It needs no forecast, and each bundle pays in proportion to the latency that it already has. |
| n = 256 | +1.1% on `imaging` in 1 MB bundles; 23% fewer events there than with 512, and 2% on `campaign` |
| n = 512 (chosen) | At most +0.4% on those plans |

The `relay` example, in which an outage cuts one of three passes, then lost 1.5% over twelve times of the cut, and up to 7% in one:
the open block waits for the next pass. Limiting the growth to 1/64 of the rest of the pass left 0.9%. Not growing a block that
could not double left 0.06%. That gave up most of the 5% and 8% of events that `campaign` and Halcyon had saved outside a conjunction.

The first version had also raised the mean bulk latency of two 39-day campaigns by 1.0% and 1.3%. With both limits it is unchanged,
and their events fall by 16% and 14%. Their median lies where the conjunction's backlog drains: it moved by -1% and +3%, and by
-1% and +2% for another loss seed with base blocks.

Plans with quotas or reservations keep the base size, because of the contended row above.

## Bundles

A source fragments a submission before it has an age, so the size follows from the routes that are sampled for the storage forecast.

| Step | Result |
|---|---|
| Airtime and repair rounds of every hop | 16 to 32 MB on `imaging`, although 128 MB cost only 0.5% |
| Less those of the slowest hop, for which a submission waits however it is fragmented | 64 to 128 MB |
| Utilization per flow | With one sample, 1.3% of the flows seemed overloaded and kept 1 MB. It is now a mean per priority. |
| The slowest hop's repair is free only if it is prompt | Otherwise a 40 MB file, whose pass was shorter than the round trip, took 4 MB fragments and 39% longer: a handover resends whole bundles. |

Passes and stores limit the size on every link that a flow could use, not only on the sampled ones, since an outage can leave
only a thin one. The twelve contended plans that were checked keep 1 MB.

## Ranges that span fragments

With 1 MB stated, grown blocks left 42 CPU seconds per terabyte, because each fragment had a header, a holding and a range.

| Design | Result |
|---|---|
| A group of fragments as one indivisible unit | It would behave as a large bundle, whatever the user stated. Rejected on paper. |
| A *series*: a header whose bundle numbers are fragment indexes (chosen) | 8.4 s. Custody, transfers and store records already work on ranges of equal bundles. |

On 438 random plans with small stores, outages and crashes, series delivered the same bytes as single fragments in 434, more in three
and fewer in one. On 30 nodes of another seed, the base sizes took 75 s, stated 1 MB bundles 6.4 s, and derived ones 3.0 s.
Periodic flows have no series: their submissions share a header per fragment, which keeps an overloaded source small.

Not built: series in the ledger. It still has a record per fragment, so its format, its readers and the audit are unchanged.
On node processes, with start-up and audit, three plans of 40 nodes and 0.4 TB in 1 MB bundles took 33, 26 and 33 CPU seconds
instead of 108, 54 and 107, and 15, 10 and 12 with derived bundles. Most of that difference is probably the ledger and its audit.

## Frames

A frame had at most 32 MB, so a 128 MB block took four timers and four more frames per hop. Without real payloads or clients
the limit is 512 MB. The digest does not depend on it.

With real payloads, memory is unchanged. The stores of two short runs took 1.8 and 3.2 times the disk, since each node's peak includes
a few whole bundles; [payload-costs.md](payload-costs.md) has the causes.

## What binds

The `imaging` week has about 21 million events and 70 million lost segments, each of which is drawn, reported and repaired.
The hub has a fifth of the events, five per block that it relays. All nodes that have an open pass advance with it in steps of
one `processing_delay`, so the slowest event of each of 600,000 steps sets the wall time. The profile of those events is flat, except for
the receiver's merge of a repair (15% of the run, now one pass) and the loss draws (6%).
