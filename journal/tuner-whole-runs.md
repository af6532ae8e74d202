# A tuner that claims only what whole runs showed

**Problem.** The [second tuner](tuner-requirements.md) gave wrong answers of five kinds.

- It sampled periods of the traffic when whole replays were slow. A period starts with empty stores, so
  a failing start showed as "16 of 16 on time".
- Time decided which trials ran, so a resumed command, a smaller budget or a worker whose clock was 120 s
  ahead gave another result, and `confirmation/` could be another command's run.
- `settings.toml` cut lifetimes and stores that nobody had asked to cut: 10 h for a deadline of 24 h.
- A lost node was announced to its neighbors. It "missed nothing" where a crash lost 265 of 360 MB.
- A "verified" remedy had seen four samples, and was on time for 11 of 16 seeds.

Times here are CPU seconds of a compiled build, on a shared machine with a load average of 30-100.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| The budget | Sample counts that fit the time; a fixed sequence that the time only ends | The second. A batch returns all of its outcomes or raises, so no decision sees a partial batch. |
| A slow candidate | A timeout; a limit on its `TRANSMIT` records | The second, which is the same on every machine and before or after a resume. The pilot run uses it too: its 1% of the budget had made the learned model depend on the machine. |
| A verdict from few samples | Fail if over 1 in 30 so far; fail once the remaining samples cannot pass | The second. One miss in 10 had been a failure, and the same miss in 100 a pass. |
| Adopting a change | Better on the samples that chose it; better on fresh ones, by a sign test | The second. The worst samples improve under any perturbation. |
| Undoing an override | Assign the derived value to every hop or node; remove it | Remove it: 32 lines instead of 521 on 120 nodes. `--settings` cannot remove the scenario's own overrides, so only those are assigned. |
| Single losses | A change of the plan; a property of the sample | The second. Search, sizing and remedies then handle `--tolerate` without code of their own. |
| Candidates of `report` | From its diagnosis of the ledger; from the tuner's generators | The second, which deleted 198 lines. It loses the per-hop `margin` for a storm under `plan` timers. |
| Large plans | In-process only; node processes if a replay takes a quarter of the budget | The second. The outcomes are equal, so a timing may choose the driver. The trial of the result is also its confirmation. |

## Results

| Case | Result |
|---|---|
| 5 min timers and 8 sessions, 3 days | Two changes; 100 of 100 samples; wasted airtime from 37% to 2.75% |
| Tight deadlines, 3 days | No change, where blocks of 400 B on 28 hops had been adopted; the best remedy is reported as not enough, at 96 of 100 |
| 20.9 GB through a bound of 14.7 GB | Two remedies, at 97 and 99 of 100; `sweep` of each written scenario gives 15 of 16 |
| A silently dead relay | `tune` and `run` both give 165 MB missed; 45 MB with late binding, which four added passes cure |
| 120 nodes with small stores | 32 lines of settings after two whole runs; not confirmed or validated within 10 minutes of six cores |
| `benchmarks/tuning.py --poor`, 50 small scenarios, 20 other seeds, before late binding | None worse as stated, at 1.5 times the load or with a lost pass. With a random crash, two were: 3,420 against 3,380 misses, and 22 against 17. Both results had replaced 2 min timers by `plan`. |
| One in-process week | Halcyon 9.2 and 9.9 s; `products` 91 s |

A verdict takes at least 132 trials. On 32 cores that is at least 40 s for Halcyon, and over 6 minutes for
`products`, whose target of 3 minutes therefore needs a faster replay. No 1,000-node week was tuned.

## What went wrong

- **Whole runs alone kept the storm.** With 5 min timers for a 25 min round trip, the search removed
  `max_sessions` and stopped, at 61% wasted airtime: `plan` timers made one priority 16% slower, and
  latency outranked airtime. Periods had been blamed for what the ranking did. Saving a tenth of the
  airtime now outranks latency, up to a factor of two. The result wastes 2.75%.
- **Offering derived fixed timers beside the default policy** let the search prefer 100 keys for a few
  percent of latency. They are now tried only if the policy is pinned.
- **Proposing from the start's outcomes** tried every cure for misses on top of corrections that had
  already cured them: over 130 trials without an end. Proposals now follow the corrected settings.
- **A second search that changed nothing** validated the same settings again on other samples, which
  was a second chance to pass.
- **Confirming after the trials** repeated a run that had just finished. On 120 nodes and six cores, the
  start took 259 s and its corrections 118 s, and a budget of 10 minutes ended inside the repetition.
- **The tuner did not shrink.** Periods and the division of time were about 300 lines; `--tolerate`, named
  passes, deferral, sizing and the process driver are about 850.

## An independent check

Twelve scenarios of 2 to 6 nodes were tuned: chains, two relays, two stations, a star, a one-way link, full
stores, an overload, error models and scripted faults. Each number of each report was compared with audited
runs of the scenario file, edited as the sentence describes. Ten also had budgets of 4 and 12 s on one core,
and were then resumed. Before any fix, 229 of 235 comparisons agreed, and all ten resumed results equalled
the uninterrupted ones. Afterwards 212 of 212 agreed, on eleven of the scenarios.

| Fault | Evidence | Fix |
|---|---|---|
| The pilot run's measurements applied to the whole plan, on top of the scripted faults that caused them | A low rate for the first 8 h: 0 of 16 samples on time, where `run` of the same seeds gives 15 | They only guide the derivation of timers and limits |
| An unfinished search went on to diagnose and size | "Not found: no settings tried deliver everything" after 4 s; 100 of 100 after 12 s | The time goes back to the search, unless delivery is proved impossible |
| Validation passed from 30 samples on | Status 0 at 67 of 67, "verified" at 85 of 85 and `sized.toml` at 19 of 19, each of which the other samples could reverse | It passes only after its last sample |
| The stress check ended at its first failure, and did not check what it kept | Reading | The remaining cures are verified alone, and their cost under stress is reported |
| With five replays of budget, a slow start left no result, and a search that could not finish took half of the rest | Reading; now a test on a simulated clock | The corrections run first, the start gets half of the remaining time, and such a search waits until after validation |

Two wrong guesses: the key `orb*` does not raise the smaller store of a node `orb`, because a class includes
every name that its pattern matches; and no result depended on resuming.

**Failed:** adding five outages of the busiest relay to the stress check, for the two results that were
worse under a random crash. On a three-node chain it rejected `plan` timers, and kept 2 min timers that
waste 83% of the airtime. It was removed, so a result that ends a storm can still miss more than its start
under a temporary crash.

`compare` keeps its own criteria. It also ranks runs of different scenarios and failed audits, from their
summaries, whereas the tuner's comparison pairs the classes of one scenario and needs each ledger read again.
[Later work](tuner-few-replays.md) reversed both decisions.
