# Ranking runs: lateness and chance

## Problem

Two replans of a Mars relay week had 20 and 22 late bundles, and `compare` called the first better.
Over 12 seeds the counts were equal, and the second had 4.5 days less total lateness. `compare` also
ordered the differences by fixed weights, so a routing algorithm without effect led the list.

## Lateness

| Cost of a late submission (an undelivered one costs 2) | Result |
|---|---|
| 1 | A minute and a day are equal. |
| Its lateness | It has no bound, so losing a submission could score better than delivering it late. |
| 1 + lateness / latency | Chosen. It is between 1 and 2, has no unit, and is 1 at the deadline. |

The score is now continuous, so almost any change of settings moves it. "Delivers less" was any increase,
which would have vetoed every gain in latency or airtime on a plan with late traffic. It now tolerates 2% of the
lateness term, and is unchanged without late submissions. `tune`, `sweep` and `report` use the same score.

## Chance

| Option | Result |
|---|---|
| Always add a warning | It decides nothing. |
| Estimate the noise from one run's counts | One lost segment delays a whole pass, so the submissions are not independent. Not built. |
| Replay with 12 seeds, and apply the sign test of `sweep` | Chosen. |

The second replan now wins on the runs' own seed too, and the replays confirm it. They took 50 s on
four cores of a loaded machine, against 1 s with `--budget 0`, which names no winner. They are skipped
if the runs have no random input, if no run seems better, or if the record count shows that they cannot end in time.

## Differences

The weights are deleted. A kind of setting comes first only if replays with it alone win the same
test. The earlier replays ranked only by undelivered bundles, so they never promoted the cause of a late run.
Their baseline is a replay too, because a paced run can differ from its replay.

Listing only missed bytes hid a gain: a longer lifetime that turned 30 expired bundles into late ones
was described by its costs alone. Undelivered bytes are now stated when they change differently.

## Replays that cannot end

The record count excluded replays only at 500,000 records per second, whereas a 1,000-node plan gives 50,000 and
Halcyon 120,000. For 2.4 hours of `stress` (0.9 million records) on two cores, `compare` thus took 69 s to print what
`--budget 0` prints in 6 s.

| Option | Result |
|---|---|
| A lower constant rate | The rates differ by a factor of 20 between plans, and again with the machine's load. Not built. |
| The run's own wall time | It depends on the pace, the payloads and the number of processes. Not built. |
| Time a tenth of the budget, and extrapolate by plan time | The tail without traffic is two thirds of that plan. Not built. |
| The same, by the share of the run's bursts (chosen) | 19 s. Replays that end in time even at 20,000 records per second are not timed. |

The replays of the ranking are now also the baseline of the single changes, which saves 12 replays.
