# The live page, and the report of a run in progress

## Problem

An operator saw only `status`: plan times and stored bytes. A rehearsal also needs the backlog by priority, the deadlines at risk
and the state of the links, each second, at 1,000 nodes, and at no cost to a run that nobody watches. `report` needed a run's end.

## Where the page's figures come from

| Option | Why not, or why |
|---|---|
| Follow the stores' ledgers | Not built. A source records a submission when it routes it, which is hours later if its link is closed. Releases stay in memory until the next commit point. Both would make the backlog false. |
| Counters that the protocol maintains | Not built. Every run would pay for each change of a range's state, and deadlines need a walk anyway. |
| A node walks its holdings on request | Chosen. An unwatched node tests two words of its status row when it writes that row, at most ten times a second. |

A node writes its sample into its slot of one file in the runtime directory, with a checksum. It spends at most 1/50 of a core on
samples, however many pages are open. That is CPU time: with wall time, a process pause during a sample froze the figures for 50 times as long. A poll returns the answers to the previous one, so the page states the samples' plan times.

`STATUS_STORED_BYTES` was not enough. A source decides its submissions only at its next event, so that word lags at an idle source.
`Traffic.preview_decisions` runs the real admission and reverts it. Keeping the decisions should be equivalent, but then a mistake would let
an observer change a digest. A test compares the ledgers of an observed and an unobserved run byte by byte.

**Wrong guess:** only waiting bundles can be at risk, because the next node reports the others. In the first screenshot a pass had been lost,
every alarm was "sent, unconfirmed", and the page said that none was at risk. Such bundles are now listed once no planned contact can repeat
them in time. They are counted apart, because they may have arrived.

Bundles whose route search is still scheduled have the ledger state "no route". A client's submission during a pause therefore appeared
under "no next hop" on an open link. Their lists are now marked, and count as "not routed yet".

**Wrong guess:** lazily recovered slices hide deadlines. They hold only clients' bundles and reports, which have none.

## A consistent prefix

The export of a partial run reads the stores alone, which lack the rows and submissions above. It also replaces a daemon's `ledger`
directory. Forcing a commit would not help: a store never takes rows beyond a commit point, and a sync delays a paced node.

Each node therefore copies its buffered rows and its unrecorded submissions, and publishes them once its earlier commits are durable. The
host reads the store afterwards. The store takes the rows before and after the last commit point each as a whole, so a search for those two
parts shows which it has taken meanwhile. All ledgers are cut at the earliest node's time. The backlog at that time equals, row by row,
the one from the final ledger, also with full sources, retries, expiries and a node that is down.

The prefix has no HELD records, so the audit's stages count stored bundles as lost. They supply only totals. The report has its own page, without
an audit, causes or remedies, and its own file name, so that it cannot be taken for `report.html`.

A backlog must therefore not depend on HELD records, nor on any later record. It did for clients' bundles, whose outcome is that of the
run's end, dated by their handover. A prefix had a 1 B row for one that a mailbox kept past its lifetime, and the final ledger omitted one
that was acknowledged after the backlog's time. Both now use the DELIVER and RELEASE records before that time.

**Trap:** `Store.get_durable_ticket` clears the notification on which a paced node's loop waits. The sampler uses `peek_tickets`.

## Cost

Compiled, with one day of `mars-relay` at 1,000 nodes (seed 77), about 1.5 plan hours in. The machine was overloaded, so these are CPU times,
and the effect on link delays is not among them. `paced_delay.py --watch` measures that.

| Work | CPU time |
|---|---|
| One sample of all nodes, in-process, three times | 97 to 101 ms; the median node takes 0.04 ms, and the busiest 7 to 8 ms |
| One poll of `watch`, with 2,600 open links | 170 ms, nearly half of it to format the links, whose rows are now cached |
| `report` with a backlog and a page | 46 s, so it lowers its priority. Its 22,268 rows equalled those from the final ledger. |

A node takes its sample in one step, so one that holds very many separate bundles pauses for longer, though less often.
