# The tuner's search

**Problem.** The Halcyon week has 48 hops with six settings each, 6 lifetimes and 9 storage
budgets. One in-process replay took 27-43 s interpreted and 17-20 s compiled, so ten minutes on 32
cores buy about 600 replays, validation included. All timings here come from a shared 32-core
machine with a load average of 20-70.

The sections up to "ION's workbook" describe the first design, whose sizing code is in
`experiments/witness_sizing/`. "Second design" replaces its sizing, its criterion and its weights.
The third is in [tuner-sizing.md](tuner-sizing.md), and the current one in
[tuner-requirements.md](tuner-requirements.md).

## Limits are not search dimensions

Optuna searches at most 16 protocol parameters with generous limits; hops of one class share scale
factors. Lifetimes and storage are then minimized for the winner only. The search gains little:
9% of wasted airtime on a 1.5-day plan (7,537 s to 6,834 s). It therefore gets 18% of the time.

## Lifetimes

The first design took the worst measured latency as the smallest lifetime. That was a wrong guess:
routing uses up slack. A block that is unacknowledged at a station handover waits a day for the same
station unless its deadline forces a reroute. Two days of traffic, `balanced`, 3 samples:

| Lifetime | Samples delivered | Wasted airtime | p99 latency |
|---|---|---|---|
| 72 h | 2 | 1.54% | 23.2 h |
| 30 h | 3 | 1.84% | 22.4 h |
| 16 h | 3 | 8.60% | 4.49 h |
| 10 h | 0 | 8.03% | 4.34 h |

(At the time, a block could wait for a contact too close to the plan's end; that is fixed.)
Now all flows are bracketed at once, since a replay shows which flows lost submissions. With
delivery as the only criterion, this chose the short regime: the week at 22 min wasted 10.3 h
against 2.35 h before tuning.

Limits now suffice only if the samples' summed waste is within 25% of that with maximal limits.
Excess waste is attributed to flows by their increase in retransmitted bytes, so small flows keep
short lifetimes. That week's science lifetimes before margin rose from 12-15 h to 29-31 h, its waste
fell to 2.26 h, and its p99 latency rose from 6.16 h to 23.5 h.

## Storage

| Design | Result |
|---|---|
| Start at 1.1 times the peaks | Back-pressure starts at half a budget. On `short-contact`, replays took 24 s or more instead of 4 s and used up the time for validation. |
| Start at 2.2 times; after a failure, raise every budget that was half full | Nearly all were raised. On a 6-hour Halcyon plan, none of 9 budgets converged in 1,199 replays. |
| Start at 2.2 times; after a failure, apply the reductions cumulatively and raise the first that fails | Chosen. On that plan all 9 converged in 1,245 replays, to 1.85 GB in all instead of 2.75 GB. |

On that plan, `benchmarks/tuning_bisection.py` then found four of 13 limits 19-118% above bisection
by delivery. A final stage now lowers each limit alone, lifetimes included, also past a failing
value. After 1,855 replays all 15 limits are within 9% of bisection by delivery and waste. By
delivery alone, 14 are within 14% and one station's budget is 35% above.

The destination of `examples/relay` stays 128% above bisection by delivery, and 9% above bisection
by delivery and waste. The search is not the cause; smaller budgets waste airtime:

| Budget | Samples delivered, of 32 | Wasted airtime |
|---|---|---|
| 75 MB | 32 | 1.2 s |
| 60 MB | 32 | 38 s |
| 35 MB | 32 | 142 s |
| 21 MB | 0 | 328 s |

When each reduction could add 25% of waste on its witness, they failed together, and each batch
corrected one budget. Each may now add 10%, and a failure raises all the main contributors. The two
variants were not compared on equal terms. A week does not reach the final stage in ten minutes.

## Plan-only limits

One day of Halcyon traffic, 4 samples:

| Lifetime | Storage | Samples delivered |
|---|---|---|
| 2 x forecast latency + 2 round trips | 2 x forecast peak | 0 |
| the same + the longest contact gap | 2 x | 3 |
| the same | 4 x | 4 |

Adding routing's lifetime reserve to the gap cut wasted airtime from 130 min to 54 min (15 samples).

## ION's workbook

The same plan, 15 samples, all of them fully delivered in every row
(`benchmarks/tuning_workbook.py`). The workbook's one-bundle blocks are slow to replay: no two-day
replay finished in 120 s. ION's timers lie between the two policies.

| Settings | Wasted airtime | p99 latency | Sum of storage peaks |
|---|---|---|---|
| workbook, fixed timers | 103 min | 2.61 h | 1.44 GB |
| workbook, plan timers | 19.1 min | 7.62 h | 1.42 GB |
| defaults | 25.2 min | 21.3 h | 2.91 GB |
| tuned, algorithm penalty 0.5 (`balanced`) | 23.4 min | 21.2 h | 2.67 GB |
| tuned, algorithm penalty 0.15 (`cgr`); chosen | 15.0 min | 21.3 h | 2.84 GB |

Half the workbook's waste is met against fixed timers and missed against plan timers. Most of the
remainder is repairs on the orbiters' downlinks, which vary with the outages: with `sabr` and maximal
limits, samples wasted from about 2 min upward, and 14.6 min on average over 30.

## Second design

The first design minimized 14 and 9 of a week's 15 limits in ten minutes, and chose `cgr`, under
which a command took up to 28 h instead of 4.4 h.

### The session limit bounds the waste

"The search gains little" was wrong: the search space was. Most waste is data sent into a silent
outage, and the smallest session scale, 0.1, hardly restricted it. Four days of traffic, 5 samples,
scales on the long-delay hops:

| Block, session scale | Waste at 4 min | p99 | Waste at 22 min | p99 | CPU at 22 min |
|---|---|---|---|---|---|
| 1, 1 | 51 min | 20-22 h | 62 min | 21-24 h | 4.9 s |
| 0.125, 1 | 51 min | 3-22 h | 53 min | 21-23 h | 12.6 s |
| 0.25, 0.05 | 17 min | 4-20 h | 47 min | 21-24 h | 7.5 s |
| 0.125, 0.05 | 17 min | 3-5 h | 43 min | 21-23 h | 12.8 s |
| 0.25, 0.03 | 17 min | 20-21 h | 46 min; one sample incomplete | 23-29 h | 8.8 s |
| 0.25, 0.05, lifetimes of 16 h | 44 min | 3-4 h | 230 min | 4-6 h | 8.4 s |

The useful region is narrow and two-dimensional, so the first generation is a grid over it. At
22 min, low latency costs five times the waste, and the objective declines that trade. Weights went
from 70/15/10/5% to 45/20/15/20%, and storage and latency count by their worst sample.

Optuna's documentation describes batches with `ask` and `tell`. `constant_liar` and `multivariate`
are off by default in version 4 and on in 5.1, so both are now explicit.

### All limits in the same replays

A probe of one limit on one sample yields less than one bit. A batch of all samples yields a bit for
every limit if failures can be attributed: expiry and rerouted bytes to a flow, declined bytes to a
node, and refusals to the source or its fullest next hop. That needs a criterion per limit (0.25% of
the offered bytes resent) instead of one shared allowance of waste.

Development runs on an idle 32-core machine, a week at 22 min, ten minutes each:

| Generator seed | Minimized | Cause | Change |
|---|---|---|---|
| 0 | 5 of 15 | The timeout came from the faster replays of the starting settings, so storage replays timed out. | Those replays no longer enter estimates. |
| 101 | 14 of 15 | Storage started one step below the peaks; five batches passed before the first sufficient one. | Start one step above. |
| 104 | 0 of 15 | Kernel compilation inflated the candidate timeout, which admitted blocks that took 37 s a batch. | Trial times exclude compilation. |

In the first two runs, blocks that a full receiver cancels were not counted as declined: only the
cancelling node records `CANCEL`. The bisection benchmark showed it, with 1.91 min of waste against
1.79 s on `examples/relay`.

### Results on unseen plans

All three delivered 30 of 30 unseen samples and passed the confirming run. Waste and p99 latency are
with the scenario's settings, then with the tuned ones; for the day, the first is plan-only.

| Plan (generator seed) | Time | Minimized | Waste | p99 latency |
|---|---|---|---|---|
| Week, 22 min (106) | 589 s, 32 idle cores | 11 of 15 | 2.06 h, 1.32 h | 23.5 h, 23.3 h |
| Week, 4 min (105) | 589 s, 32 idle cores | 6 of 15 | 1.69 h, 30.7 min | 20.5 h, 5.26 h |
| Day, 15 min (107) | 471 s, 12 shared cores | 14 of 15 | 44.2 min, 9.24 min | 20.7 h, 20.1 h |

The weeks miss the target of minimizing every limit. At 22 min all brackets had closed at 461 s;
single probes then reopened four. At 4 min the last batch refuted one station's budget, which
discarded the reductions of all nine: 4.17 GB remained instead of about 3.0 GB. Bisection of that
week finished only five lifetimes in 465 s, all within 7%.

Until a storage reduction is verified, sizing now turns to safe levels with two batches left instead
of one, so the last batch can raise only the budgets that failed. Only a scripted test covers this:
no week was tuned again, and the target of 15% remains unproven on a week.

On the day, all 15 limits are within 15% of bisection by delivery and waste, 13 of them equal. By
delivery alone, nine were equal when the benchmark timed out; the slower bisections are those that
find lower values. The workbook wasted 18.9 min with plan timers (26 of 30 delivered, p99 9.69 h)
and 1.48 h with fixed timers (p99 2.58 h). The search still chose `cgr` there, so the new weights
do not rule out a p99 latency of 20 h.

### Overload and the pilot run

`relay-overflow` declares no outages. The tuner spent its budget on lifetimes of hours for a
scenario with a six-day outage. Tuning again after the failed confirming run was implemented and
removed, because no time was left for it. A pilot run now comes first.

### The week with a reserved retry batch

Seed 108 at 4 min took 589 s, kept its storage reductions and minimized 7 of 15 limits. Each limit was
then divided by 1.15 and replayed on its six most demanding samples. All six lifetimes failed, four on
delivery and two on waste, so they are within 15%. No storage budget failed. The other 26 samples were not
completed, so the budgets probably miss the target. About 670 replays fit in the budget, and that binds.

### Forecast

The forecast ignored blocks that wait for a repair. Station peaks in MB, four days at 22 min:

| | Station 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Forecast without them | 0 | 105 | 60 | 60 |
| Forecast with them | 515 | 485 | 532 | 464 |
| Measured, worst of 5 samples | 785 | 467 | 516 | 468 |

## Failures

- Trial timeouts first used `SIGALRM`. The compiled build then died with "fatal: out of memory"
  with over 100 GB free: mypyc treats an exception inside integer arithmetic as a failed allocation.
  Trials now poll the clock.
- Timing out lifetime replays let one slow replay end that stage with every lifetime at 12 h. Only
  search candidates and storage probes have a timeout now.
- ION 4.2.1-a.2 did not start until `wmSize` was a multiple of 8. It then accepted an orbiter's
  export and all 12,762 contacts, which took `ionadmin` 189 s. HDTN's configuration parser accepted
  all nine node files; HDTN itself was not run.
