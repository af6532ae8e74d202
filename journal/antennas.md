# Antennas and acquisition

## Problem

`antennas` only caused a warning, so a station with one antenna served any number of spacecraft, and a pass
carried data from its first nanosecond. Both overstate delivery.

## Where the limits apply

| Option | Result |
|---|---|
| The channel assigns antennas during the replay | Not built. Routing and the bound cannot know the outcome, and a transmitter would depend on its receiver's state one light time ahead |
| `resolve_plan` shortens the contacts | Not built. The tuner resolves resolved plans again, and the exports and `convert` read the scenario's plan |
| The loader shortens them, once | Chosen. No change to the protocol, the emulator or the solvers. A scenario with neither key keeps its tables |

`Plan.schedule` keeps the contacts as scheduled, for the audit, the table of losses and the writer. A run
directory without it is not checked against `antennas`, so those of 12d4a8f still pass.

Removing an acquisition time from the start of each window distributes over the intersection of windows. Each
source of outages therefore applies it by itself: the loader to `actual_contacts`, the error model to its
damage, and `resolve_contacts` to faults. `Scenario.actual` is always usable time. Keeping signal time there and
shortening it last looked simpler, but measured outages, the models of ION's and HDTN's links and the replay of a
finished run all produce usable time, which would be shortened twice.

A written remedy has the scheduled contacts with their acquisition times, and actual contacts with 0. Writing
only usable time would lose the acquisition after each drawn outage. Added passes go into the schedule, which is
allocated again, so they can lose to a pass or displace one.

## The allocation rule

These were compared on paper only.

| Option | Why not |
|---|---|
| Each direction in order of its start | With 15 min of light time, A's uplink, B's uplink and A's downlink start in that order, and B's uplink splits A's downlink. Tracks keep both directions together |
| Order by transmit time | A Mars pass would take the antenna from a near-Earth pass that began before its signal arrived |
| Join passes that overlap in `start:end + delay` | With hours of light time, a spacecraft's whole week becomes one track |
| Order by volume or traffic | An operator cannot predict it, and `--load` would change the contacts |
| Tolerate a second of overlap, as the warning did | The audit could not be exact. Now back-to-back passes lose their light time of overlap, and only the warning ignores it |

A pass whose delay varies reserves the receiver from its least to its greatest delay.

The warning classified each *pass* as permanent or not. Enforced, that lets a ground link with a maintenance gap,
or one that a plan update ends, take a station's only antenna for days. Links are now classified by their total
time, over all revisions.

## Known inaccuracies

- A restarted node needs no acquisition.
- A pass in progress at the epoch acquires at time 0.

## Checks

On a four-core VM:

- 400 random plans of 2 to 5 nodes, with rate and delay steps, partial plan updates, faults, crashes, actual
  contacts and added passes: every audit passed, and the written and the rebuilt scenario had the same contacts.
- None of these had an epoch. The first dated plan with a conflict crashed the warning, on a NumPy integer
  passed to `timedelta`.
- 148 spreadsheet and text variants of two plans with the column: none was misread or crashed; 51 were refused
  with their line.

An 11-node Mars week with 708 passes, a safe mode and a plan update, seed 0. All 3.34 GB arrive in each case:

| Antennas per orbiter | `acquisition_time` | Volume lost | Traffic multiple at the bound |
|---|---|---|---|
| 2 | 0 | 0 | 7.43 |
| 1, on 12d4a8f | | 0 | 7.43 |
| 1 | 45 s | 10.7 GB | 5.16 |

Loading `stress` (1,000 nodes, 1.2 million contacts), three times in a row for each case:

| Case | Seconds |
|---|---|
| Neither key | 3.3, 2.6, 2.5 |
| `acquisition_time = 30` | 4.3, 3.9, 2.8 |
| Also two antennas at every node | 8.3, 8.4, 7.2 |

The allocation is a Python loop over the passes of limited nodes, once for each revision.
