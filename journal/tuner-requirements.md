# A tuner that keeps requirements

**Problem.** The earlier tuner ([search](tuner.md), [sizing](tuner-sizing.md); code in
`experiments/replay_sizing/`) minimized a weighted mean of waste, storage and latency, and bisected
each limit by replay. To save 28 s of airtime it raised a lifetime from 18 h to 56 h and the p99 latency
from 1.4 h to 38 h. With 300 one-shot products, the defaults delivered on 30 of 30 seeds and its result
on 18. A Halcyon week took 590 s for 30 validation samples.

Unless stated otherwise, times here come from a shared 32-core machine with a load average of 30-200.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Objective | Weighted mean; lexicographic with thresholds | Lexicographic, on paired samples. Any weight lets enough airtime buy latency. |
| Search | TPE over 16 parameters; add or remove one named change per round | The second. A week affords a few dozen search replays, each change can be explained with its own gain, and `report` needs the same mechanism for remedies. |
| Limits | Bisection by replay; tail estimate per class, then validation | The second: 32 replays instead of several hundred. The limits are several times the minimum: Halcyon's orbiters get 2.75 GB, where bisection found about 0.5 GB before margin. |
| Scripted faults | Learned from a pilot run; replayed in every sample | Replayed. Only then does "no worse than the start" apply to what `run --seed` does. |
| Ledger | Kept; folded in every 0.25 s | Folded. A Halcyon trial peaks at 330 MB, and a host returns its outcome instead of its ledger. `ccsds-leo` still reached 2.1 GB at 9% of its plan, from held fragments, so trials also poll their resident size. |
| 1,000 nodes | Whole runs on processes only; periods in-process, and whole runs to confirm | The second. 1/256 of a `multihomed` week takes 30 s, plus 10 s of setup, in 1.1 GB; so a whole in-process week would take hours, and 30 minutes hold only a few runs on processes. |

## Results

One run each. The first three had an idle 32-core machine.

| Case | Result |
|---|---|
| Halcyon week, seed 741 | 125 s, 195 replays, 100 of 100 samples, confirmed; 54 lines of settings |
| The same at 1.8 times the traffic, proved impossible | 50 s, four verified remedies |
| `products` week, seed 742, budget of 170 s | 32 periods validated; the confirming run did not finish in 90 s |
| `products` week, seed 201, 16 shared cores | 222 s, 100 of 100 periods, confirmed in 144 s; validation now overlaps that run |
| `multihomed`, 1,000 nodes, 6 h of traffic, 16 shared cores | 439 s, 100 of 100 periods, seven limits, confirmed; the periods hid backlogs, so no bound |
| Settings of seed 11 on four other weeks at 4-22 min, two seeds each | All on time |
| `benchmarks/tuning.py`, 58 starts on 53 small scenarios, 20 other seeds | None worse; none uncured that the defaults cure |

An eighth of a `products` week takes 15 s in-process, so 100 whole samples would take over 6 minutes of
32 cores. That, and the confirming run, bind the target of 3 minutes. No 1,000-node week was tuned to the end.

## What went wrong

- **The loss estimate** of 0.128% for a true 0.01% did not reproduce with a wrong light time alone
  (0.107% for 0.1%). Two faults can produce it, and both are fixed. One lost report among 780 segments'
  worth is 0.128%, and passed a three-sigma test whose normal approximation fails for so few events.
  An outage shorter than a burst was counted as random loss.
- **Screening on arbitrary samples** missed that smaller blocks help when a rare repair waits a day: no
  gain on four samples, where budgets that shrank the blocks gained 21% on eight. It now uses the worst.
- **Budgets of 1.5 times the peak** passed 100 of 100 samples of `examples/relay`, which has no error
  model, so no sample loses one more pass. The least factor is now 2 on top of the margin.
- **`--from-run` counted a scripted outage twice,** as itself and as a 20% rate of lost passes. The
  tuner then diagnosed a sample that had lost every pass. Scripted outages no longer enter the rates, and
  observed samples are diagnosed before drawn ones.
- **A timer storm can be the faster setting.** With a 2 min timer at 22 min of light time, 66% of the
  airtime was waste, but `plan` timers made one class 37% slower. The ranking keeps the storm, so the
  report now names the rejected saving and its price.
- **Poor settings replay slowly:** 63 s against 3.5 s for `timer-storm`. Trying refinements on top of
  them wasted rounds. All corrections are now tried together first, and the search continues from there.
- **Bisecting remedies from the largest change** left "send 3% of the traffic" as the only verified fix
  for a 7% shortfall when time ran out. It now starts near the shortfall, above what the capacity bound
  excludes, and says when a bracket stayed open.
- **Periods passed where the whole plan failed.** On a 17-node plan whose backlog builds over 85 h, 16 h
  periods were all on time with settings under which a whole run refused 1.76 MB. The bound is now withheld
  unless the periods reach the whole run's storage peaks, and the start gets a whole run too.
- **A whole run before any validation** used 330 s of a 450 s budget at 1,000 nodes without finishing,
  and left no evidence at all. Thirty samples now precede it.
- **`END.peak_storage` restarted at a crash** (284 kB against the audit's 1.44 MB), which would have
  undersized budgets. The test that compares a trial with the audit found it.
