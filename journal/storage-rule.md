# One storage rule

This replaces the division and lending of [storage classes](storage-classes.md). Classes, the argument
against deadlock and eviction are unchanged.

## Problem

Two sources that each filled a 10 MB store, and had to relay for each other, delivered 13 of 196
bundles. Submissions had limits of their own, which ignored the floors. That is exactly the mutation
with which the model check demonstrated a deadlock; the model shared no code with the product, so it
could not notice. Flows below half full asked nothing at all.

There were also four lending rules, four reserves and a forecast with sampled curves and link volumes.

## Design

`StorageBudget.measure_space` is the only rule, and `verification/storage_model.py` calls it. The same
case now delivers 196 of 196, with no eviction.

Deleted: lending by urgency level, loans to unblocked classes, lending of idle guarantees, the grouping
of small and expedited classes, shares in proportion to need, limits from contact volumes, the
allowance of 0.5% per class, and the reserves sized by the largest submissions of the whole plan.

## Switch-off table

One rule off at a time, on a prototype of the final rule, against 12d4a8f. Each cell is one run.

- *Crossing*: six 14-node plans; the mean ratio of bulk p99 latency. Everything arrives, except where noted.
- *Two-way*: nine overloaded plans of `compare_routing.py`; the mean and worst ratio of delivered bytes.
- *Feasible*: plans that miss a byte, and of those, plans with a refusal. The 133 plans are those of
  2,000 in which 12d4a8f or a first prototype missed a byte or declined 2% of the traffic.
- *Mars*: two 40-node `mars-relay` plans with a sixth of their stores; the ratio of bulk p99 latency.

| Variant | Crossing | Two-way | Feasible | Mars | Kept |
|---|---|---|---|---|---|
| 12d4a8f | 1 | 1, 1 | 30, 12 | 1 | |
| All on | 1.05 | 1.005, 0.994 | 20, 6 | 0.75 | |
| No lending of unused shares | 1.47 | 0.988, 0.959 | 20, 6 | 0.79 | Yes |
| No shares in transit (all is lent) | 2.49; one plan misses 2% | 1.013, 0.989 | 21, 7 | 0.71 | Yes |
| No shares from the forecast | 1.17 | 1.009, 0.988 | 21, 7 | 0.73 | Yes |
| No share for the node's own submissions | 1.05 | 1.005, 0.994 | 27, 15 | 0.71 | Yes |
| Expedited classes respect other shares | 1.06 | 1.000, 0.972 | 21, 6 | 0.70 | Yes |
| Credit also while open blocks fill the store | 1.05 | 1.005, 0.994 | 20, 6 | 1.56; a refusal | Yes |
| Advertised credit lapses when shares shift | 1.07 | 1.005, 0.996 | 20, 6 | 0.73 | Yes: without it 24-190% more bytes are declined |
| Credit never ends on a long link | 1.05 | 1.005, 0.994 | 20, 6 | 0.71 | Yes: see below |
| Added: a blocked class borrows nothing | 1.06 | 1.005, 0.994 | 20, 6 | 0.78 | Later: see below |
| Added: a floor and a share for reassembly | 1.05 | 1.005, 0.994 | 20, 5 | 0.75 | The floor |

Three rules do nothing on these plans, and stay because a directed test loses data without them:

| Rule | Without it |
|---|---|
| The floor for reassembly | A destination full of unroutable submissions receives 0 of 12 fragmented ones |
| Credit ends on a long link | A relay that forwards at once passes 330 of 1,000 bundles |
| A firm share for a short-lived forecast class | 21 of 30 bundles expire behind a long-lived backlog |

The two constants of lending were chosen on the first two columns:

| Part for forecast shares, part of an unused share that is kept | Crossing | Two-way |
|---|---|---|
| 2/3, all | 1.58 | worst 0.874 |
| 1/5, all | 1.50 | 0.993, 0.965 |
| 1, 1/3 | 1.12 | 0.990, 0.951 |
| 2/3, 1/4 | 1.20 | 1.003, 0.990 |
| 1/3, 1/2 (chosen at first) | 1.08 | 1.004, 0.993 |

## Result

The final rule against 12d4a8f, with the router of 12d4a8f:

| Plans | 12d4a8f | Now |
|---|---|---|
| 2,000 feasible plans that miss a byte; with a refusal | 30; 12 | 25; 9. Seven of the 25 are new. |
| 18 congested plans with small stores, delivered bytes | 1 | 1.002; worst 0.990 |
| 21 suite plans of 9 to 40 nodes, also with twice the load and with half the stores | Everything | Everything |
| Six 60-node `solar-system` plans with half the stores, refused | 292 kB | 56 kB |
| `crossing`, bulk p99 latency | 1 | 1.01 to 1.09 |
| `hub-children`, delivered | 74.0% | 73.8% |
| A sixth of the stores, delivered: `mars-relay`, `constellation`, `products` | 1 | 1.025, 0.998, 0.978 |

## What failed

- **Floors that no submission may take**, unless it could not fit an empty store. 48 of 2,000 feasible
  plans then missed a byte, against 30. Their stores hold twice the peak, so one submission is often
  half a store, and a refusal is final. A submission may now take the floors if it is larger than
  all of the node's stored ones, which a stream of equal submissions never is.
- **Letting that submission take the headroom too** deadlocked 2 of 3,000 congested fault seeds, and
  letting it take the floor for reassembly 1 of 5,000: evictions of unequal fragments left each of two
  nodes less than a bundle. Only a node's sole submission may now take either.
- **No margin beside open blocks.** Reservations filled a station to the last byte for hours, which left
  nothing for expedited bundles. They leave 1% again.
- **A reserve of one bundle at every relay** left five eighths of a store of eight bundles usable, and
  cost three feasible plans. Flows have floors, so only client bundles now enlarge the reserve.
- **A long horizon for the node's own submissions.** We expected fewer refusals. With two waits for a
  contact instead of 0.7, `solar-system` with a sixth of its stores refused more, and bulk p99 latency
  rose 1.9 times: the relay's idle share pushed the backlog into sources.
- **Judging a received bundle by the storage use with all reservations.** Stations of `mars-relay`
  are full of blocks that await repair, so they declined complete bundles whose space was already
  reserved. Only stored bundles count now. In the two Mars plans, declined bytes fell from 193 MB at
  12d4a8f, and 704 MB in the prototype, to 54 MB.

## Blocked classes

The tables above had no ring with small stores. On `crossing` with 12 nodes, 2 days, seed 0 and half the
stores, the rule delivered 75% of the bytes, against 95.7% at 12d4a8f. Its contacts do not overlap, so
storage limits the throughput. In 20 hours, one relay stored 55 MB of bulk at 12d4a8f, 51 MB once bulk
[could not overtake](priority-overtaking.md), and 35 MB with the one rule. There were three causes:

- A class without credit at its next hop borrowed as much as any other, and kept it for many contacts.
  Such a class now gets its share and what is in no share. The others may borrow 3/4 instead of half.
- Unused floors counted toward the reserve, so bulk left an expedited class only its floor of one bundle.
  Each expedited refusal then stopped the bulk behind it. Bulk now leaves 1% beside the floors.
- A sender whose first block was declined requested credit for that block only, and never for its queue.

One run per cell. The two changes to lending help only together, which is why switching one rule at a
time had rejected both.

| Variant | MB delivered in the first 6 hours |
|---|---|
| 12d4a8f | 42.9 |
| The one rule | 29.1 |
| Bulk may overtake | 28.0 |
| Lend nothing; lend 3/4 | 20.2; 20.4 |
| A blocked class borrows nothing | 31.8 |
| Bulk leaves 1% | 28.2, and no expedited refusals |
| Floors of 1/8 of the store in all | 20.3 |
| No headroom from the forecast | 29.7 |
| Two thirds of the shares in proportion to need | 30.8 |
| Lend 3/4, none to a blocked class, and bulk leaves the expedited shares | 38.2 |

| Delivered in the whole run | Half the stores | Twice the load |
|---|---|---|
| 12d4a8f | 95.7% | 99.75% |
| The one rule | 75.5% | 80.9% |
| Lend 3/4, none to a blocked class | 100% | 98.8% |
| Also the margin of 1% | 99.6% | 99.95% |
| Also the request for the queue (chosen) | 99.6% | 100% |

Shares in proportion to need looked better after 6 hours (40.9 MB with the lending changes), and delivered
89% in the whole run. Fourteen other runs of seeds 0 to 3 and 6 deliver everything.

Lending 3/4 has a cost on `hub-children`, whose 70 children make many small shares. No variant matched
12d4a8f everywhere. The last two rows show how much single runs of `crossing` vary.

| An unblocked class borrows | `hub-children` | Half the stores | Twice the load |
|---|---|---|---|
| 12d4a8f | 74.0% | 95.7% | 99.75% |
| 3/4 (chosen) | 71.4% | 99.6% | 100% |
| Half | 73.9% | 98.7% | 99.1% |
| Half and its own share again, up to 3/4 | 72.7% | 100%, with 2.6 times the wasted airtime | 100% |
| Half and twice its own share, up to 3/4 | 72.1% | 92.6% | 99.3% |

Two attempts to refuse fewer submissions were dropped. In 2,000 feasible plans, of which 1,973 deliver
everything:

| Attempt | Result |
|---|---|
| The firm shares may exceed half the store, up to the largest submission | One plan gained, three lost |
| An oversized submission may take the floors beside a full neighbor, if it leaves three headrooms | One plan gained: too little to weaken a guard against deadlock |

## Fault seed 703,568

With fixed 30 s timers and no return contact for five hours, each custody signal reached its retry limit,
and was then sent again, up to its hop limit: 23 sessions of 22 segments. A retry limit that falls before
the plan permits an answer is no evidence of loss, so the signal is no longer repeated. The seed takes
0.3 million events instead of over 2 million.

## Expedited bundles and the floors of lower priorities

`crossing` with 12 nodes (seed 431, half a day), twice the load for four hours, a quarter of each store
and one relay down from hour 1 to 5 passed almost nothing until hour 27. Relays were 70% to 85% full, and
kept 60 to 210 kB as floors, nearly all for lower priorities. An expedited backlog of 50 kB therefore
had only its own floor, and moved at one bundle per contact. Bulk waited behind it, and never used its floors.

| Expedited bundles in transit leave | Delivered | Without the outage | Model check |
|---|---|---|---|
| All floors | 43.9 MB | 76.5 MB | Passes |
| The expedited floors | 95.6 MB | 103 MB | Deadlock in the ring with priorities |
| Also that of deliveries | 95.6 MB | | The same deadlock |
| **Also that of the node's submissions** | 95.6 MB | | Passes |

Version 0.2.0 delivers 104 MB, and 99.5 MB without the outage. An only submission may take all free
storage, so it takes the headroom if its own floor is gone; that is the deadlock.

That made the margin of 1% beside the floors redundant, and it did harm: two full sources on links of ten
minutes delivered 134 of 196 bundles with it, and all without. Without it, the ring delivers 103 MB.

## The remaining constants

One constant off at a time, in one run each. *Hub* is `hub-children`; *ring*, three `crossing` plans with a third
of their stores; *relays*, eight congested plans with small stores; *Mars*, `mars-relay` with 300 nodes and an eighth
of its stores. Cells are delivered bytes. *Tests* counts the failures among 125 directed tests. No variant failed
one of 1,000 congested fault seeds. The hub and the ring vary by about 3 and 2 points with any change.

| Off | Hub | Ring | Relays | Mars | Tests | Kept |
|---|---|---|---|---|---|---|
| Nothing | 70.7% | 86.5% | 78.7% | 87.6% | 0 | |
| The reserve | 71.9% | 85.5% | 78.7% | | 4 | Yes |
| Keeping 1/4 of an unused share | 57.3% | 85.4% | 78.7% | | 1 | Yes |
| Three headrooms beside a full neighbor | 70.7% | 86.5% | 78.7% | | 1 | Yes |
| At most 1/8 for a bundle that has not arrived | 70.7% | 83.7% | 78.7% | | 1 | Yes |
| At most 1/3 for floors and forecasts | 75.1% | 84.8% | 78.5% | | 0 | Yes: floors could take the whole store |
| At most 1/4 for the headroom | 70.7% | 86.5% | 78.7% | | 0 | Yes: a new test has a bundle of 9/10 of a store |
| Eight times the lifetime for a firm share | 73.8% | 86.5% | 77.3% | | 0 | Yes |
| Advertising after a growth of 1/8 of the store | 73.2% | 85.2% | 78.7% | | 1 | Yes |
| Checking credit every 30 s | 72.4% | 84.6% | 78.7% | | 1 | Yes; 36% more events at the hub |
| Prompt checks for at most 8 requesters | 73.9% | 86.5% | 78.7% | 88.5% | 0 | Yes: 19% and 20% more events |
| Fewer divisions for many classes | 71.6% | 86.5% | 78.7% | 88.9% | 0 | Yes: it bounds a cost, and 1,000 nodes were not tried |
| At most 32 forecast classes per advertisement | 70.8% | 86.5% | 78.7% | 90.0% | 0 | Likewise |
| At most 1/4 for the expedited reserve | 70.7% | 86.5% | 78.7% | | 0 | Deleted |
| A firm share only below four contacts of lifetime | 70.7% | 86.5% | 78.7% | 87.6% | 0 | Deleted |
| A further minute of reserve after a refusal | 70.7% | 87.5% | 78.7% | | 0 | Deleted |
| Advertising only after a growth of 1/8 of a share | 73.6% | 85.8% | 78.7% | 88.5% | 0 | Deleted |
| Checking credit every 5 min without a direct contact | 70.7% | 86.5% | 78.7% | 88.1% | 0 | Deleted |

## Submissions and the expedited reserve

A source that was also the destination of an expedited backlog kept up to a quarter of its store for it, and
refused submissions from 75%. One bundle is enough for progress, so a submission now leaves only the largest
expedited bundle or, at the destination, submission. That counts toward the headroom and the reserve.

With 16 MB sources, the history check had 164 to 819 unjustified refusals per run. Of nine later runs (two with
40 MB), five had none, and four had 1 to 3. The traced ones came above 97.5%, while a submission of
340 to 380 kB waited. Leaving less would let a busy source starve it, so they remain. The check's limit has that term for flows, but not for clients.

## A full relay refused its own submissions

`solar-system` refused a few submissions in 4 of 40 plans of 200 nodes, and 7 in a day of 1,000 nodes (seed 102).
At each traced refusal the source was a relay full of transit, and held under half of its firm share. That share
bound only the division. Four things took it:

- Credit overrides the shares, and each neighbor is advertised the same free bytes.
- The share overlapped the unused floors, which submissions must leave. With 90 classes, those were 1.2 MB, and the share 0.2 MB.
- A class that holds nothing may add a bundle, and a request adds a floor to a store that is already full.
- Open blocks may reserve all but 1%.

The share is now subtracted before credit, and the part of it that a submission could use at a division becomes the
source's floor. A floor of the whole share was rejected on paper: it grows with the backlog, so during an outage it
would take the floors in transit, which is the model check's deadlock.

| Plans, one run each | Before | After |
|---|---|---|
| `solar-system`, 200 nodes, 6 h, seeds 0 to 39: refused submissions | 117 in 4 plans | 0 |
| The same with 100 nodes and half the stores, seeds 0 to 23 | 79 in 5 plans | 0 |
| `crossing`, 12 nodes, 12 h, seeds 0 to 11, whole and half stores: delivered | 98.39%, 97.37% | The same |
| 60 congested plans: delivered | 78.63% | The same |
| 500 small and 500 wide feasible plans that miss a byte | 0, 4 | The same plans |

## A loan that was never returned

`crossing` with 12 nodes, 12 hours and seed 10 delivered 80.7%; 12d4a8f delivers everything. Before any neighbor had
requested credit, one bulk class borrowed 74% to 88% of three relays. It then received no more, but still held that 34 hours
later: at its next hop, another neighbor's contact came first and took all of the class's credit. Opposing bulk
passed at one bundle per contact.

Each cell is the mean of one run per plan: delivered bytes, and the largest p99 latency of a priority.

| An unblocked class borrows | 36 `crossing` plans | 12 with half the stores | 60 congested plans |
|---|---|---|---|
| 3/4 of the unused shares | 99.46%, 14.8 h | 97.4%, 32.0 h | 78.63% |
| Half of them | 100%, 13.8 h | 97.4%, 32.3 h | 78.59% |
| **3/4, until it holds half of the store** | 100%, 12.5 h | 100%, 28.9 h | 78.58% |
| 3/4, until it holds a third | 100%, 13.8 h | 100%, 30.7 h | 78.51% |
| 3/4, and at most what it leaves free | 100%, 13.0 h | 100%, 29.3 h | 78.57% |
| All, and at most what it leaves free | 100%, 12.3 h | 98.8%, 29.6 h | 78.60% |

12d4a8f had the same limit; the one rule had deleted it. Dividing a class's credit among neighbors would address the
starvation itself, but needs accounting per neighbor and class, and was not built. The limit's effect elsewhere:

| Plans | Without | With |
|---|---|---|
| 16 `crossing` plans of 30 nodes, p99 latency | 33.9 h | 32.3 h |
| 16 of 12 nodes with a third of the stores | 85.9% | 88.3% |
| A sixth of the stores: `mars-relay`, `constellation`, `multihomed` | 100%, 99.74%, 100% | 99.97%, 99.85%, 100% |
| A sixth of the stores: `solar-system`, `products` | 99.61%, 87.9% | 99.58%, 87.2% |

## Delivery at 315bfcd

With both changes above, default settings and virtual payloads (real ones for `cases/delivery` and the fault
seeds), on eight-core VMs. `suite.py`, seeds 7,000 to 7,019, 12 to 100 nodes and two days of traffic (`products`: one):
all 120 plans deliver every byte. In parentheses is 12d4a8f on the same plans.

| Family | Mean hops / reference | Bundles that revisit a node | Plans with over 0.1% |
|---|---|---|---|
| `mars-relay` | 1.10 (1.10) | 0.18% (0.24%) | 8 (12) |
| `constellation` | 0.97 (0.97) | 0.09% (0.11%) | 8 (8) |
| `multihomed` | 1.13 (1.14) | 0.05% (0.08%) | 1 (5) |
| `solar-system` | 1.04 (1.04) | 0.10% (0.20%) | 6 (9) |
| `crossing` | 1.01 | 0.00% | 0 |
| `products` | 1.00 | 0.09% | 7 |

Three days of `solar-system` with 1,000 nodes deliver all 4.3 million bundles on seeds 101 and 102, of which 1.2% and
0.4% revisit a node. One day of each of the first four families with 1,000 nodes (seed 7,001) delivers everything too.
At ea02c37, after changes to routing, the 100 two-day plans again deliver every byte.

| Halcyon week, seed | 7 | 821 | 931 | 932 | 933 |
|---|---|---|---|---|---|
| Bulk p99 latency, h | 3.09 (3.15) | 4.03 (4.03) | 3.44 (3.41) | 4.32 (4.54) | 2.56 (2.97) |
| Wasted airtime, min | 92 (93) | 145 (145) | 92 (88) | 119 (121) | 54 (55) |

| Failure, at full size | Naive settings | Default settings |
|---|---|---|
| Relay overflow | 120 messages expire (120) | The relay peaks at 31.4 GB; all 37.7 GB accepted arrive (37.6) |
| Timer storm | 64% of the uplink's contact time is spurious (64%) | Under 0.001% |
| Short contact | 1.25 GB expire (1.25) | Nothing expires |

All 17 of `cases/delivery` deliver everything, and `fragile-hop-unchecked` on 40 of 40 seeds. None of 10,000 fault
seeds from 1,200,000 fails, nor with `--congested` or `--clients`. The model check passes.

| `compare_routing.py` from seed 7,000: share of the path bound | `balanced` | `cgr` | `sabr` |
|---|---|---|---|
| Shared relays | 99.5% | 87.1% | 92.8% |
| Thin return links | 99.1% | 87.8% | 91.7% |
| Outages | 98.6% | 87.8% | 92.7% |
| Tight storage | 98.9% | 90.8% | 94.3% |
| Tight lifetimes | 98.1% | 85.4% | 92.9% |
| Two-way traffic | 89.5% | 79.1% | 81.7% |

`balanced` delivers less than another router on 2 of the 120 plans, by 1.1 and 0.1 points.

## Fault seeds 4,861 and 2,402,988 with `--clients`

In a ring of five full 100 kB stores under `sabr`, two nodes route one fragment to each other, and each grants the
other's claim. The fragment has precedence over all others, so nothing else moves. It is 1 of about 7,000 seeds.

The cause is in the router. When `sabr` had excluded every neighbor, it kept the last route that it had tried, even
through the previous hop. It now keeps the earliest route that avoids the previous hop, as `cgr` does. On the 120 plans of
`compare_routing.py` from seed 7,000, that changes its share of the bound from 91.02% to 91.04%.

With that change, 1 of 30,000 seeds failed (0 to 6,999 and 3,000 from 2,400,000; plain, `--congested` and `--clients`).
Seed 2,402,988 with `--clients` uses `cgr`, and deadlocks without the change too. A relay's contacts with its two
neighbors barely overlap. Duplicate checks that were queued for one counted as evicted bytes, so it evicted nothing to
the other. In the one review per hour that did queue an eviction, new duplicate checks took the credit first.

Duplicate checks no longer count as evicted bytes; they still take credit. With both changes, none of the 30,000 seeds fails.
