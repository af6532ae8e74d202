# A cause is stated only after a bound, the ledger or a replay shows it

## Problem

`report` chose a cause from a table of 15 rules over one custodian's records, with "insufficient contact capacity"
as the fallback. Replays without downtimes and loss then corrected some guesses. Each false answer had added a rule
([wrong-cause](bugs/wrong-cause.md), [cause-exceeds-its-volume](bugs/cause-exceeds-its-volume.md)), and plans
built from orbital geometry still gave these:

| Plan | Stated | True |
|---|---|---|
| Four rovers, two orbiters | Insufficient capacity | The bound admits 1.71 times the traffic; whole-file bundles deliver everything |
| Three parallel links | Insufficient capacity | Removing a link delivers 230 of 240 bundles instead of 142 |
| 24 nodes, one lost file | Destination storage full | The destination was half empty; unlimited storage there recovers nothing |
| An outage before a thin hop | The outage | Without it, nothing more arrives |
| Two late bundles | Nothing | One lost segment, in a pass shorter than the round trip |

## Design

A candidate is a change to the run's scenario (`counterfactuals.py`), and one function replays it (`replays.py`). The ledger only
orders the candidates (`candidates.py`). The search (`attribution.py`) has three steps, and can stop after any replay:

1. Undo the candidates cumulatively, a stage at a time, until nothing is missed.
2. Bisect a stage that gains, down to single locations. Steps 1 and 2 alternate, whichever has more bytes.
3. Replay each cause alone. If it gains less, drop as many of the other changes as possible, and state the rest.

Gains are net within a priority, so a fault that only moves the loss to other data of that priority gets nothing. A gain
must last to the end of its stage, which discards most changes that merely shift the random losses.

## Options

| Option | Result |
|---|---|
| More rules, or more corrections by replay | Not tried again. No local rule sees a second hop, or what routing could have done. |
| One replay per candidate, each alone | Not built. Faults in series gain nothing alone, and a week has hundreds of outages. |
| Shapley values | Not built: a replay per subset, and a share that no single replay reproduces. |
| **Cumulative stages with bisection** | Chosen. The cases above take 2 to 25 replays. |

The order decides between causes that each suffice. A full relay precedes faults, so that the built-in relay overflow
keeps its name; the outage behind it is in its evidence. Capacity is last, and needs a bound below the load,
because a faster link cures nearly anything.

## Results

`python -m verification.shown_causes`, on 100 seeds of each kind from 2000. Seeds 0 to 59 were used in development.

| Kind | Plans that lose data | Bytes with a cause | Plans with at least 90% | False causes |
|---|---|---|---|---|
| `passes` | 68 | 99.7% | 67 | 0 |
| `mesh` | 55 | 100.0% | 54 | 0 |
| `relays` | 76 | 100.0% | 76 | 0 |

Seeds 1000 to 1099, shortly before the last changes, gave 99.3%, 98.2% and 99.8%, and no false cause.

A cause is false if the scenarios with and without it, written to files, loaded and audited, differ by less than its bytes.
The check shares the construction of those scenarios with the product, but not the measurement.

The full-size failures took 12 replays in 4 s (short contact), 2 in 22 s (timer storm) and all of 60 s (relay overflow),
compiled, on a loaded machine. With `--budget 0`, the findings of a 200-node run with 3.2 million records took 2.7, 2.8 and
4.3 s, against 5.2, 5.7 and 5.8 s before.

## What failed

- **The unchanged replay first, always.** It took a third of the budget of the full-size timer storm. A slow run without
  clients now has it last, and says so if no time is left.
- **Any full node as an early candidate.** The sources of the relay overflow also receive commands, so they were named as full
  destinations. A relay must now have received a missed flow, and a destination must have blocked one.
- **Routing choices kept for the later stages.** A removed link gained 600 kB, and then hid 2.8 MB of lacking capacity. Dropping
  the choices raised the explained share of 40 plans from 97.4% to 99.9%.
- **Each direction of a track as its own cause.** That gave a second finding of 64 kB for the same outage.
- **"Jointly with" whenever other changes remained.** If the budget had ended before the replay alone, that was false.

- **The attributed bytes as the replay's gain.** On a ten-node Mars plan with two small relays, "a replay with unlimited storage
  at the second recovers 94.5 MB" was false: by hand, it recovered 492 of 506 MB, and the first relay had been credited with most
  of that. The evidence now has the replay's totals whenever they differ.
- **Halving a cause's outages.** The halves were the two directions, and stopped at the first failure, so a harmless outage between
  two costly ones was named. Periods are now dropped breadth-first, with at most 12 failed replays per cause.
- **"No replayed change recovers them."** Products of several megabytes do not sum to a gain exactly, which left 3% of a loss
  without a cause although a replay delivered it. The reason now says what holds, and the stages end once nothing is missed.

## Costs and limits

- Without replays there are only facts, even where the old guess was right: large runs, `--budget 0` and clients' bundles.
  The replays were sequential, so a run that took 10 s got about six; [they now use idle cores](replay-service.md).
- A replay shows that a change helps, but not how. The one file of the 24-node plan is lost to the reserved schedule, which no
  setting disables. It is attributed to two stores off its path, whose budgets change that schedule.
- The bound cannot be interrupted. It took 3.2 s on a ten-node week and 0.8 s on 200 nodes, starts only if another replay fits, and is
  deducted from the advice's budget.
- A result holds for one seed. With segment loss, a small gain can be a shifted loss.
- If the bound admits the load and no tested change helps, as when headers take the last 3%, no cause is stated.

## The state in the summary

A deadlock lasts until its link ends. The bundles then have no route, which was their recorded state. A bundle now
remembers that its next hop was full when it lost its last route, and `EXPIRE` and `HELD` record that. Deriving it in
the audit would need the `ROUTE` records of every class queue. The change affects only those two fields.
