# Minimal remedies

## Problem

Tests on plans from orbital geometry showed that a verified remedy could be useless or wrong.

| Plan | Answer | Cause |
|---|---|---|
| A week of two rovers and three orbiters, 2 late bundles | `report`: extend 234 passes. `tune`: 392 changes | Passes were ranked by their bytes, and only prefixes of that list were tried |
| One urgent and one routine product | Defer the urgent one | Deferrals were taken from the classes that missed |
| The tutorial, with `--tolerate pass` | Extend the lost pass | The written scenario has the fault as a fixed outage; in the user's files, `lost` follows the longer pass |
| A one-way outage; 10 MB files; 14 kB bundles on parallel links | Plan changes, or nothing | `fixed` timers alone, whole submissions and 5.6 kB fragments were no candidates |
| `relay-overflow` on three cores | 16 changes | The budget ended in a round of all candidates, before any was removed |

## Decision

- **Start from the missed traffic.** Each outcome has the ranges of missed submissions and the hops on which they were sent.
  The meter counts in at most 65,536 bins, plus one per flow. Measuring 3.3 million records takes 1.3 to 2.2 s of CPU, and
  1.5 to 2.1 s without it. Passes are ranked by those hops and periods.
- **One reducer** (`tuner/remedies/reduction.py`) serves `tune` and `report`. It is delta debugging on complements, sequential
  so that the result does not depend on the workers; idle ones replay the next candidates. Two of 400 parts take under 40 tests.
- **`report` searches in stages:** corrections, protocol settings, limits, passes. It stops at the first replay that is on time.
  Each step leaves half of the remaining time to the later ones.
- **`tune` fits a remedy to the required samples first,** and adds the samples that it fails in validation. If it never passes,
  the first remedy is written and labelled as one for the scenario itself.
- **Only flows that miss nothing are deferred.** A plain overload of one flow thus has no deferral; the bound states its shortfall.
- **No request touches an outage within a pass.** Recording each fault's kind would permit extending a pass that is cut short,
  but earlier run directories lack it, and an added pass is the alternative anyway.

## What failed

- Ranking a pass beside the missed period like one inside it left 8 passes when the budget ended. Separate ranks give one.
- The first extension for the week filled the whole gap to the next pass. The merged pass has one random draw instead of two,
  so a remedy could work by changing the sample. An extension now ends a second before the next pass.
- A doubled pass can still be shorter than a round trip, so an extension has at least 1.25 of them.
- Fitting the week to its random outages took the whole budget of 10 min (1,173 replays), and never passed: each sample
  misses for its own reason. A limit on the reducer's tests changed little (925 replays, 10 min), because the accepted
  candidates are the costly ones. A limit of ten times the parts, plus ten, ends it after 196 replays.
  The cost: `tune` no longer offers the 392 changes that did pass validation.

- Requests in transmit times moved each downlink of an Earth-received schedule by a light time. A scenario and a run now keep the planned
  contacts' time reference. With it, the hand-edited files of five Mars plans gave the advice's result, and four its digest: with a plan update,
  an error model, an as-flown log and a later start.
- An added pass could overlap a contact that only the first plan has, and replaced its values. Each file now gets only the time that it lacks.
- The 2% threshold made "Best" a lifetime that left 8 of 107 bundles undelivered, beside a replayed one that left none.
- Measuring the run and listing passes took 12 s on 200 nodes, outside the budget. With `--budget 60s`, that report now takes 68 s, and 8 s with 0.
- `tune` said that no bound applied where `report` showed 88 kB without a route in time. Its diagnosis now tries that bound too, which costs about 3 s.

## Results

Wall times on three cores of a heavily loaded machine, with the same compiled emulator. Ranges are of three alternating runs; the others
are single runs. The new times of `report` include the replays that test causes, except where marked.

| Plan | `report` before | After | `tune` before | After | Answer |
|---|---|---|---|---|---|
| The week | 34 s | 46 s (without causes) | 179 s | 105 s (see below) | One pass |
| Urgent product | 3.5 to 4.5 s | 3.3 to 5.1 s | 4.6 to 5.8 s | 4.0 to 7.6 s | Its lifetime equals its deadline |
| One-way outage | 3.5 to 4.6 s | 3.5 to 4.2 s | 5.2 to 7.0 s | 5.0 to 9.3 s | `timers.policy=fixed` |
| 10 MB files | 45 s | 14 s | 33 s | 29 s | `max_bundle_size=10 MB` |
| Parallel links | 7.2 to 7.4 s | 7.2 to 16.8 s | 6.8 to 11.9 s | 17 to 37 s | 5.6 kB fragments recover 1.3 of 1.43 MB |
| `relay-overflow` | 153 s | 134 s | | | Three settings |

The week's last `tune` had 10 late bundles instead of 2, because samples had begun to lose both directions of a track together. With
those, `report` takes 65 s with causes and also requests one pass. `tune` is slower on the parallel links because it now adopts a
setting and finds a remedy, where it found neither.

`python -m verification.minimal_remedies` edits the original files as `request.txt` says, and replays them. It was developed on
seeds 0 to 199. No check failed on the others:

| Seeds | Plans that miss data | Advice that holds | Remedies that hold (verified) | Parts shown to be needed |
|---|---|---|---|---|
| 10,000 to 10,099, before the limit on growth | 38 | 58 of 58 | 77 of 77 (72) | 216 of 216 |
| 20,000 to 20,099 | 28 | 40 of 40 | 41 of 41 (40) | 128 of 128 |

Those plans have no actual contacts, plan updates or tolerated losses.

## Limits

A minimal remedy is not the smallest one: a pass is extended by its whole length, and another set can have fewer parts.
`report` tests one seed, so a change can help by shifting which segments are lost.
