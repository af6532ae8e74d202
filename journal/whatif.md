# What if: one past, paired futures

`whatif` is only useful if its options differ by their change alone. Three things must hold: no ledger
shows a change before its time, all samples share that past, and a change does not redraw the damage or
losses of the contacts that it keeps.

## What an option's files hold

| Option | Verdict |
|---|---|
| The changed plan as a `[[plan_updates]]` entry, with the past's seed | Damage is drawn per pass, so cancelling half of a pass redraws the other half, and cancelling days of a permanent link makes it damageable. Reprioritized products become flows that the loader sorts, which renumbers streams. |
| That, plus a copy of the unchanged scenario | Twice the files and the load time, and two copies that a user can edit apart. |
| The unchanged scenario, and the change as a `[branch]` table | Chosen. One reader checks options and written scenarios. `Scenario` has the changed plan, so `check` and the audit need no case for it; `Branch` keeps the unchanged one for the draws and the past. |

## Where the future would leak

A plan update alone does not hide a change. Each of these reads the whole plan before the run:

| Reader | Now |
|---|---|
| A transmitter's schedule: block sizes and link choice use the end of its window | It has the unchanged schedule until the branch. Then it ends its burst and reloads. A cancellation or fault waits for the segment in progress. |
| Routing tables, fragment sizes, input buffers, the storage forecast | From the unchanged plan, forecast and settings. |
| The loss model, keyed by link index | A link keeps its index in the unchanged plan. |
| The antenna allocation, which uses a pass's least and greatest delay | Signals that arrive before the branch keep their allocation. Found by 1 of 200 random networks, in which a contact added at 730 s moved a pass's start at 281 s by 64 µs. |
| LTP, which treats a hop with parallel links differently, even if one has no contact yet | A parallel link cannot be added after plan time 0. |

Input buffers are counted on the unchanged plan. An added short link first used a buffer of up to 64 kB that no
budget reserved, and the audit allowed it. Reserving it from the start would change the past, and reserving it at the
branch can fail in a full store. Such a link now has no buffer, which costs one frame per small block.

Beyond the seeded tests, the past's ledger was equal and the audit passed for changes of every kind on 200
random networks (after the antenna fix), 254 cases of the fault simulation's generators, and ten benchmark
plans rebuilt from their runs.

A wrong guess: that a crash at the branch must be delayed too, because it shortens a frame in flight.
That changes only a `RECEIVE` record, which depends on batching and is in no digest.

## Settings and products

Restarting each node with the new settings would permit all of them, but would charge the option up to a
round trip of airtime per link (`plan-updates.md`). Nodes instead replace their hop parameters and, for
another router, their forwarder; open sessions continue. Storage, lifetimes and formats are refused by name.
The old forwarder must give up every list that it owns: the products held under overload were missed at
first, and never left their node.

For products that are created after the branch, a flow keeps its index and its earlier sequence numbers, and the
reprioritized rows form a further flow of its class. Earlier ones cannot change their flow, because their bundles exist:

| Option | Verdict |
|---|---|
| Only the source relabels, and only what it has never sent | No bundle ever has two labels. But data on a relay stays as it is, and so does all data of a source that has restarted, which cannot tell what it has sent. |
| Every node relabels a bundle whenever it routes it | Chosen. A priority is part of the header that keys a holding, so a receiver looks for its copy under all three. Reservations that were planned for the old priority are removed; one could hold an expedited product until a later pass. |

The audit takes such a flow's priorities from the ledger, as it does for clients, and compares them with the rules. Its
first version passed a node that ignored the rule, because a bundle that just keeps waiting has no record; it now
checks the block that first carries it. A stored product is not dropped: no copy leaves a disk without an expiry report.

## Ranking

The cost is the tuner's miss score, computed on the scenario's own products and priorities. On an option's
own traffic, dropping everything would score 0.

A t interval alone calls a tie when one option is worse in every sample but has one large outlier, so a
sign test can decide too. Five options have ten pairs; at 5% each, equal options would often be ranked, so
the level is divided by the number of pairs. A rank is 1 more than the worst rank that beats it. Counting
the winners instead gives equal ranks to two options of which one beats the other.

Paired costs are equal in most samples and differ widely in a few, so a plain t interval is too narrow. The
variance therefore includes one further pair that differs by the smaller of the two options' ranges. The table has
the share of resampled sets in which all ten 95% intervals of five options cover the mean of all 100 or 80 samples.
Both plans are Mars relay weeks; the rule was chosen on the first.

| Variance of the differences | Plan 1, 5 samples | 20 samples | Plan 2, 5 samples | 20 samples |
|---|---|---|---|---|
| Alone | 36% | 52% | 34% | 76% |
| Plus both options' variances over the sample count | 94% | 88% | | |
| Plus the smaller squared range over the sample count | 97% | 95% | 88% | 94% |

That rule was fitted to its plan. On 19 random networks of other shapes, with five random options and 80 samples each, it
covered the mean costs in 47% of the sets of 5. Most failures were intervals of width 0, from samples that all lacked a
rare loss. No interval from such samples can be right, and the cost's own bounds give one wider than any difference. The
table has the share of sets in which every stated interval covers: the mean over the plans, and the worst plan.

| The further pair differs by | Cost, 5 samples | 20 samples | Latency, 5 samples | 20 samples |
|---|---|---|---|---|
| The smaller range of the two options | 47%, 6% | 71%, 21% | 80%, 13% | 91%, 41% |
| The larger range; no interval if both are 0 | 99%, 85% | 99%, 85% | 91%, 35% | 95%, 56% |
| The range of all options' values; likewise (chosen) | 99.7%, 97% | 100%, 99% | 99.5%, 88% | 98%, 66% |
| The largest value; no interval if no option varies | 99.7%, 97% | 100%, 100% | 100%, 100% | 100%, 100% |

The last makes every latency uncertain by 16% at 20 samples. On 38 further plans, the chosen rule covered the costs in
98% of the sets of 5 and of 20, and the first rule in 50% and 72%. One plan had 51%, and three were below 95% at 20 samples.

The ranking keeps the first rule, because the chosen interval never excludes 0 with 5 samples. It ranked no costs wrongly on the
first 19 plans. On the other 38 it did in 2.3% of the sets of 5 and 1.3% of those of 20, nearly all from one plan.

### The mean has no interval

The plan with 51% was no exception. If segment losses make every sample vary a little, and a pass that only one option needs is
lost in 4% of them, then 44% of the sets of 20 lack that loss and give a narrow interval around the wrong mean. No rule that
takes its width from the samples avoids that.

| Option | Verdict |
|---|---|
| An interval from the cost's bounds, 0 to 16 | Valid, but at least 4 wide on each side with 20 samples; typical differences are 0.1 to 1. |
| An exact interval of the median difference | It is 0 to 0 when options differ only by rare losses, which are what matters. |
| A caveat beside the interval | The stated 95% stays false. |
| The samples' least and greatest difference, and a Clopper-Pearson interval of the chance that a sample costs more | Chosen. The first is a fact, and the second holds for any distribution. Its level is divided among the ordered pairs, because the samples select the first option. |

The table has the share of 500 resampled sets in which all intervals cover the value of all 80 or 200 samples.

| Plan | Mean cost, 5 samples | 20 samples | Chance, 5 samples | 20 samples |
|---|---|---|---|---|
| One orbiter, as above | 30% | 65% | 99.8% | 99.8% |
| The worst of six Mars relay plans from orbital geometry | 100% | 94.8% | 99.8% | 99.4% |

The ranking is unchanged. On two of those six plans, 7% of the sets ranked an option above one of lower mean cost. In every such case
it does cost less in more samples than it costs more. A sign test alone would be exact, but ranks no five options with under nine samples.

### A rank follows the mean

Variance protects an option from being beaten, so one that lost everything in 5 of 20 samples shared rank 1, above one that always lost 1%.
An option now has at least the rank of each with a lower mean cost. Ranking by the mean alone was rejected, because it would name a winner between equal options.

No rule can exclude an inversion of the *true* means. Let A always cost 0.06, B always 0, and C 6 with a chance of 5% and else 0. In 36% of the
sets of 20, C's samples equal B's. A rule that ranks B above A in those sets also ranks C above A, although C's mean is five times A's.

## Logs, chained commands and large tables

An operator's `actual_contacts` end at the present. Read as outages in progress, their ends left every ground
link down for the rest of the plan: 53 of 140 products were missed instead of 0. An outage without a recorded end
now continues only if it was visible at its receiver before the branch and before the log's end.

An option's files have transmit times, so a further command read Earth-received candidates one light time late.
Writing receive times would change the rounding of the contacts, so `[branch]` records the reference instead.

A row per product made `products.csv` 326 MB for the Halcyon week. One row per periodic flow would hide which
submissions are at risk. Merging consecutive ones of equal chance keeps every chance: one day has 18 rows
for two options, instead of 193,836.

## Cost

CPU seconds per trial of the Halcyon week, compiled, on a loaded machine, single runs:

| Option at day 3 | Write and load | Plan | Replay |
|---|---|---|---|
| The scenario, without a branch, deliveries or digest | 0 | 0.05 | 8.2 |
| No change | 0.11 | 0.07 | 7.3 |
| `sabr` | 0.11 | 0.13 | 6.6 |
| A silent outage and two product rules | 0.14 | 0.13 | 6.9 |
| Two of three orbiters lose their stations for two days | 0.13 | 3.3 | 21 |

100 trials are four rounds on 32 cores, so the replay binds: about 29 s at 7 s each. An option that
congests the network costs three times as much, in the planner and the replay. [Forking](timeline.md) at the
branch goes below that.

After the trials, the 678,000 products of 100 samples took 7.7 s to evaluate and write on one core. Costs
from the missed rows alone, and threads over samples and files, made that 2.9 to 3.9 s at a load average of 45.

The example notebook found a fault of the default planner: `bugs/reservations-idle-a-short-pass.md`.
