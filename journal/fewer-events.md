# Fewer events, and fewer objects per event

**Problem.** Three targets depend on the number and cost of events: half of 0.4.0's CPU time per trial, a 1,000-node week in
265 s, and a campaign in 600 s. **These changes meet none of them.** They give 1.28x on Halcyon, but only 1.02x to 1.06x at 1,000 nodes.

**Method.** CPU seconds of the in-process event loop, compiled, on a VM at load averages of 20 to 280. The builds of a plan ran at the same time on one core.
Without a common start, two series differed by up to 14%; with it, by 3%.

## Which events there are

Before the changes; seed 7. Each cell has the share of the events and of the time, in percent.

| Event | Halcyon | `campaign` | `imaging` | `multihomed` | `mars-relay` | `constellation` |
|---|---|---|---|---|---|---|
| A block's last segment or a repair arrives | 12, 19 | 13, 20 | 16, 29 | 18, 32 | 18, 36 | 19, 44 |
| Its first segment arrives | 12, 3 | 12, 3 | 16, 4 | 3, 0 | 8, 1 | 5, 1 |
| Report | 13, 9 | 15, 9 | 16, 11 | 18, 7 | 19, 6 | 20, 9 |
| Acknowledgement | 13, 5 | 15, 5 | 16, 3 | 18, 5 | 18, 4 | 20, 6 |
| A burst starts or ends | 21, 19 | 22, 15 | 29, 31 | 18, 9 | 16, 8 | 17, 8 |
| Submissions | 16, 20 | 9, 23 | 1, 8 | 8, 27 | 7, 25 | 4, 16 |
| A signal is sent or arrives | 5, 14 | 7, 14 | 2, 4 | 13, 13 | 11, 12 | 12, 12 |

Cancelled timers never fire. The end of a burst nearly always runs in the step that started it, at 1,000 nodes.

On node processes, the first event of a grant of a 200-node `multihomed` is a report in 31%, data in 24%, a submission in 12% and a
best-effort signal in 8%. On `campaign` it is a report in 28%, and a first segment in 13%.

Profiles of only the hubs (`hub1`, the roots and the complexes) show nothing that grows with their neighbors or classes. Apart from one
boxed product, no function has 2.5% by itself.

## Each change by itself

Seed 7, without the profile-guided step. The first two rows are means of two runs; the others are single runs without a common start.

| Cumulative | Halcyon | `campaign` | `imaging` | `multihomed` |
|---|---|---|---|---|
| The ledger keeps its buffer; no tuples or lists in aggregation | 1.04 | 1.04 | 1.02 | 1.01 |
| Range sets as `vec[i64]` in LTP; no list of accepted submissions | 1.09 | 1.08 | 1.17 | 1.03 |
| Deferred dispatch behind a backlog; acknowledgements run with the next event; commits to memory every 512 rows | 1.12 | 0.99 | 1.01 | 0.98 |
| The latest session outside its dictionary; a received bundle's size from its entry; native volumes above 1 Gbit/s | 1.01 | 1.02 | 1.01 | 0.99 |

The last row is within the noise. Its profiles had promised 2% to 3%, and 7% at `hub1`.

- **Vectors.** `ranges.py` remains for the sets that are stored, or that a plugin returns. A vector is immutable, so a union copies it. The first version
  also visited every range; a storm of resent checkpoints then spent 14% of its uncompiled time there.
- **Dispatch.** A flow is routed once per aggregation period, unless its route's flush deadline is nearer. With a backlog that fills the pass, that deadline
  has always passed, so a rover routed each 64 kB behind up to 200 MB: 14% of Halcyon's events. A periodic flow now also waits while half of
  its queue cannot have left. This is the only change to a ledger. On four Halcyon weeks, mean latencies moved by at most 0.04%, airtime by 0.003%, and no median, p99 or maximum (from histograms with buckets of 1%).
  At three times the load, one week delivered 58 more submissions. Twelve runs of `crossing`, `mars-relay` and `solar-system`, at loads 1 and 3, kept their digests.
- **Acknowledgements** no longer count as events, which are 15% to 20% fewer. That gains no CPU time, probably because their sessions have left the cache by then.
  A node that had already read one used to request a grant for it: grants fell by 4% on `multihomed`. On `campaign` they fell by 5%, with the deferred dispatch.

## Together

Profile-guided builds, new seeds (11 and 21), three runs.

| Plan | 224d6545, s | After, s | Gain |
|---|---|---|---|
| Halcyon, a week | 5.09, 4.91, 4.74 | 4.04, 3.82, 3.70 | 1.26 to 1.29 |
| `campaign`, 4 days | 4.41, 4.87, 4.33 | 3.89, 4.34, 3.87 | 1.12 to 1.13 |
| `imaging`, 2 h | 4.62, 3.97, 4.12 | 3.84, 3.20, 3.34 | 1.20 to 1.24 |
| `multihomed`, 24 min | 4.57, 3.92, 4.28 | 4.32, 3.68, 4.06 | 1.05 to 1.07 |
| `mars-relay`, 18 min | 3.42, 3.37, 3.59 | 3.29, 3.23, 3.51 | 1.02 to 1.04 |
| `constellation`, 12 min | 5.91, 6.39, 6.50 | 5.61, 6.20, 6.20 | 1.03 to 1.05 |

## What failed

**`i64` for all integers** of LTP, the channel, timers, cursors and most of custody, by rewriting their annotations. With the profile, it gained 0.99 to 1.01
on all four plans, with equal ledgers. The profile already removes what tags cost.

**Reports that wake no process** were counted, and rejected on paper. A complete report causes only an acknowledgement, whose receiver needs it by the next signal period.
If reports, best-effort signals and first segments could wait for a node's next event, a trace would have 31% to 33% fewer steps at 1,000 nodes,
22% on `campaign`, 16% on Halcyon and 3% on `imaging`. That count was too optimistic:

- The unread report is what cancels the checkpoint's timer, a few seconds later. The node would wake for that timer instead, unless the coordinator matched frames with timers.
- Whether a report starts a transmission depends on its receiver's state: session limits, overdue probes, a burst near the end of a pass, or a rate that has changed.
- The acknowledgement would have to act at a rounded time, which changes what the prober knows after a loss. That is another model.

## Not built

| Change | Estimate |
|---|---|
| One ledger record per series of fragments | It would change the format, every reader and the audit; [transfer-sizes](transfer-sizes.md) has the current cost |
| Trials that write only the six kinds of record that the meter reads | Up to 7% on Halcyon and 2% at 1,000 nodes |
| A native hash for loss draws | 5% on `imaging`, 1% elsewhere |

## What binds

At 1,000 nodes an event takes three to four times as long as on Halcyon with the same code, and removing allocations hardly changes that. Routing and its kernels are
a third of `multihomed`. A block still needs a wake-up for its data and one for its report.
