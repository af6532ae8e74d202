# Tuning in few replays, and under crashes

**Problem.** The [tuner on whole runs](tuner-whole-runs.md) had three gaps. A 1,000-node week takes 9 to 17
minutes, so 45 minutes buy two to four replays, and it spent one of them on a start that had lost in its
first hour. Two of 50 results missed more than their start under a crash. Its stages ran in series, with
idle cores between them.

Figures are single runs of the compiled build on eight-core VMs, whose speeds differ by up to a factor of two.

## Stopping a start that has lost

| Question | Options | Choice and reason |
|---|---|---|
| Detecting a miss during a run | Deliveries against deadlines; reading the stores' ledgers; a fixed prefix; a counter in each node's status | The counter. Early deliveries hide a loss of a few percent from the first, the second lags by a log segment, and a prefix sees no later miss. |
| The evidence | The stopped run's summary; its records before a fixed plan time | The records, up to the end of the 64th of the plan with the first miss. The summary depends on when the nodes saw the stop. Two runs both gave 514 expiries. |
| The first replay | All corrections; the start | The start. Its partial run proves the gain, and overrides that it does not indicate are kept. 40% of the budget stays reserved for all corrections. |
| A timeout | Stop and audit; kill | Kill. The run is deleted anyway. |
| The last trial | Run until the deadline; skip it if the shortest whole replay would not fit | Skip it. |
| Exit status | 0 once confirmed; 1 | 1. Further samples could fail validation, and status 3 would then contradict a 0. |

One plan day of 1,000 nodes. Each start also had a harmless `max_retries = 12`. `run` has default settings.

| Family (seed) | Start | Stopped after | Confirmed after | One `run` | Ratio | Lines of settings |
|---|---|---|---|---|---|---|
| `multihomed` (2601) | Lifetimes of 30 min | 79 s | 395 s | 313 s | 1.26 | 33 |
| `constellation` (2602) | 1,000 stores divided by 16 | 70 s | 482 s | 377 s | 1.28 | 34 |
| `solar-system` (2601) | Fixed timers, lifetimes of 6 h | 67 s, 139 s | 388 s | 283 s | 1.37 | 37 |
| `mars-relay` (2602) | 1,000 stores divided by 8, lifetimes of 10 h | 94 s | 435 s | 293 s | 1.48 | 37 |

What went wrong:

- **Polars over 1,000 files.** With its queries on the ledger of one plan hour, the stopped replay took 150 s.
  Reading each file with NumPy in threads, it takes 35 s.
- **A storm misses nothing for hours.** A `solar-system` start took 209 s to reach its first expiry at 6 h, and
  a budget of 8 minutes ended without a result. A replay that would need twice its timeout now ends after a
  quarter of it. That rule has a unit test, and did not apply in the runs above.
- **An unforwarded copy that expires can be a duplicate.** The second `solar-system` replay above was stopped
  with no proved miss, so all corrections were applied, including the harmless one. The evidence now skips
  intervals without a proved miss.

## Worse under a crash

The cause is not noise. Where a pass is shorter than the round trip, `plan` timers repair a lost pass in up
to four further passes: the timeout, the checkpoint, the report and the data. A timer of 2 minutes resends
the data blindly in the next one. On an idle link that costs only airtime, so the tuner ended the "storm"
and lost the redundancy. Of 161 random scenarios, 24 missed more with `plan` timers under the crash of some
node, one of them 60 of 162 submissions against none.

The stress check had no temporary crash, and it summed its single losses, so a gain under one hid a cost
under another. It now has 16 crashes, and compares each stress alone.

The earlier attempt was removed because it kept a storm on a three-node chain. That was the right answer:
misses outrank airtime, and the report lists the saving as not adopted. The storms that matter are still
ended. With 5 min timers on two realistic plans, `plan` timers were no worse under any of 33 stresses, and
likewise with 10 min timers on two days of Halcyon.

| `benchmarks/tuning.py --poor` | Scenarios | Worse as stated, at 1.5 times the load, or with a lost pass | Worse with a random crash |
|---|---|---|---|
| Before, seeds from 1 | 48 | 0 | 1 (3 misses to 10) |
| After, seeds from 1, other crashes | 51 | 0 | 1 (0 to 25) |
| After, seeds 3001 to 3050 | 50 | 0 | 0 |

These counts are too small to show the gain, and the check is a sample, not a guarantee. The 25 misses
were in 2 of 20 seeds, where the crash met other damage. A change that cures misses also stays whatever it
costs under stress: one scenario went from 85 to 98 of 100 samples on time, and misses more under 5 of 30
stresses, which its report says. Rejecting a change because a stress brings it near a deadline might catch
more, but would keep storms without any run that shows a miss; it was not built.

Resending the whole block at a checkpoint timeout on an idle link should save two of the four passes. It
was not tried.

## Idle cores

Each stage names the trials that later ones will probably need, and they take only idle workers. No
decision reads them early, and the failure of one counts only once a stage needs it.

| Week | Cores busy | Replays | First verdict | Validated and confirmed | Whole command | CPU time |
|---|---|---|---|---|---|---|
| Halcyon (seed 11), before | 79% | 269 | 19 s | 129 s | 286 s | 1,811 s |
| The same, after | 95% | 270 | 16 s | 128 s | 260 s | 1,987 s |
| Halcyon (seed 2611), after | 95% | 275 | 15 s | 100 s | 209 s | 1,589 s |

The two Halcyon builds also differ in their replay. Eight cores were already busy until the verdict; the
batches of 16 leave half of 32 cores idle. A verdict needs 132 replays: 16 to measure, 16 to screen and
100 to validate. Counting the first 16 as validation samples would save a round on 32 cores, but the search
has seen them, so it was not done. Set-up and measurement are 5% of a trial, so the replay binds.

## One ranking

`compare` now reads each ledger and uses the tuner's comparison. Building its input from `summary.json` would
be faster, but that has neither mean latencies nor late bytes, so the two could still disagree.
