# Replaying and reading a 780-day campaign

Target: 11 nodes, 67 million bundles and 1.3 million contacts, audited on node processes in 600 s; a
trial in 2 GB, and 100 trials in an hour. All figures are from the compiled build on a 32-core VM at
load averages of 15 to 60, where the same day took 1.2 to 3 CPU seconds. Counts are exact.

## Where the time went

39 days, seed 1, commit 2862783:

| Phase | Cost |
|---|---|
| Loading 1.3 million contacts, and the routing tables (780 days) | 5 s; 1.75 GB while the CSV is parsed, 0.8 GB after |
| An ordinary day | 155,000 events, 560,000 records, 2 s in-process |
| A day of the conjunction | 22,000 events, but 2.2 s rising to 7 s |
| The audit of the nodes | 35 CPU s, during the replay on processes; after it in-process |
| The audit across nodes | 2 s after the replay |
| Memory | Flat on processes. In-process, 1.8 GB at the end, and 3.9 GB during the export. |
| Disk per plan day | Frame logs 3.9 MB, stores 12 MB, exported ledger 4.8 MB |

The profile of an ordinary day is flat: no function of the package takes 2%. The count of blocks is
what can change. There were 19,000 a day, and the median bulk block on a space link had one bundle.

## Fewer blocks

13 days of seed 1, per day:

| Variant | Events | Bulk latency: p10, p50, mean |
|---|---|---|
| Before | 157,200 | 580, 3,698, 5,703 s |
| Aggregation and block sizes follow the pass, not the rate step | 142,200 | 583, 3,700, 5,721 s |
| And a delay budget of 1% (chosen) | 117,500 | 602, 3,701, 5,727 s |
| And an unlimited budget, so always 8 periods | 99,400 | 682, 3,708, 5,748 s |

A routing window ends at each change of rate. Bundles left one by one in the last 30 s before each
such end, and blocks shrank before the next hop's, although the pass went on.

A source that submits every 25 s sends a block per aggregation period. Options:

| Option | Verdict |
|---|---|
| `ltp.aggregation_time = 120 s` | 23% fewer events, but normal latency rose 2.6%. |
| `ltp.block_size = 32 MB` | 20% fewer events, and bulk latency rose 2.2%. |
| A wait of 1% of each bundle's own latency | Rejected on paper: the trickle has latencies of 10 to 20 minutes, so it would never wait. |
| A period derived from sampled routes | Rejected on paper: samples do not show which bundles travel in full blocks and never wait. |
| A credit per class queue, in seconds | Built first. The backlog of a conjunction would pay for months of waits, and a median could rise far more than the mean. |
| A credit in shares of each bundle's latency (chosen) | Bundles in full blocks earn it, and the trickle spends it. It bounds the mean relative increase, not a quantile: the p10 rose 3%. |

The first version charged a backlog's whole queueing time as a wait, and never got out of debt. The
divisor of the credit hardly matters: 16, 64 and 256 gave 119,400, 117,500 and 118,400 events.

On Halcyon and seven other families, no p50, p90 or p99 rose by more than 0.01%, and records fell by
0 to 3.3%. On two 39-day campaigns, bulk and normal ones moved by -0.7% to +0.2%; one expedited p99 rose 1.2%.

## The conjunction

The rovers planned 330 times a day, with 33 searches each, and 55 more booked windows every day. Growth of the
backlog caused most plans, although no route could arrive for two weeks. A plan now settles for
1/4,096 of the time to its earliest arrival per search, if that exceeds 20 s. The 13 days of one
conjunction took 18 instead of 29 CPU s.

Cost tables, which plans of under 32 nodes do not get, made those days 20% slower. `_encode_restrictions`
and `find_idle_time` were left alone: together they were about a third of the routing, which would now
be about 1% of a campaign.

## Together

39 days with the conjunction, in-process; one run each, and the first and last variants ran at the same time.

| Seed | Events per day: before, with the above, and with derived block sizes | CPU seconds per day |
|---|---|---|
| 11 | 99,000, 82,300, 48,000 | 3.28, 2.35, 1.99 |
| 12 | 98,900, 85,200, 49,100 | 3.04, 2.28, 1.96 |
| 13 | 119,700, 103,700, 63,600 | 4.00, 3.20, 2.68 |

## What binds

An ordinary day still has about 100,000 events, for 11,000 blocks, at 12 to 14 µs each: 1.2 to 1.45 s
in-process, or 950 to 1,100 s for a campaign. 100 trials in an hour on 32 cores allow 900 s. On processes, the 3,300
daily blocks of the ground links take an estimated four dependent steps each. At 60 µs per step, that is
620 s without the events themselves. Nodes already poll when each has a core, so the steps were not
changed. Neither target was timed at full size, and these figures miss both.

Fewer blocks cost latency. With `ltp.block_size = 32 MB` and `ltp.aggregation_time = 4 min`, seed 11 has
27,800 events a day instead of 48,000, and the p10 of normal latency rises 42%. What remains without
that cost is to fold a block's loss-free report and acknowledgement into fewer events.

## Memory

The in-process driver appends its ledgers to spools, which have the layout of stores, so the audit's
followers read them unchanged. In a run of 260 days and 122 million records, the driver held 252 MB
early and 321 MB after the conjunction, and each follower at most 162 MB. The audit ended 17 s after the replay. A trial
worker on the 780-day plan holds 600 MB.

The audit across nodes still runs at the end: 65 CPU s for those 260 days, in workers of 130 MB. It has
512 partitions, so beyond about a year their size grows with the plan, to an estimated 250 MB.

Each section of the link checks sorted all contacts of its links, which was quadratic in the plan's
length. It now keeps those that overlap the section.

## Reports

Charts read a large ledger in parts of 4 million records. Outcomes and paths are computed in windows of a
million submissions, whose first and last records a counting pass finds; windows without a loss are
skipped. Paths are traced once per elementary interval, not per submission.

| 260 days | Wall time | Peak memory |
|---|---|---|
| `report` | 17 s | 0.8 GB |
| `explain` of a flow of 5.7 million bundles | 17 s | 0.6 GB |
| `explain` of one bundle | 4 s | 0.7 GB |
| `audit` | 48 s | 4.4 GB in 32 workers |

In Chromium, the first contact chart of that run was a field of 6,000 outage markers over empty bars:
utilization was averaged over the gaps that the bars join. It now counts planned time only.
