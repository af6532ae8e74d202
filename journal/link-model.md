# Link types, shared antennas, linear delays and outages

## Problem

One set of probabilities covered every band and station, nothing was correlated, a rate had to exclude
framing, UHF competed with X-band for an antenna, and a delay was constant over a contact.

## Efficiency

The loader multiplies each rate once, so routing, bounds, the audit, the exports and `links` need no rule.

| A written scenario has | Result |
|---|---|
| The net rates, and no `[link_types]` | Not built. Passes that a user adds to a remedy or a calibrated scenario would silently lose their efficiency |
| The rates divided by the efficiency again | Chosen. For an efficiency up to 1, rounding returns each net rate exactly |

## Linear delays

| Option | Result |
|---|---|
| A slope per row, which the channel evaluates | Not built. A batch would need a delay per segment, and the lookahead, timers and antennas would each need a bound |
| Steps shorter than the smallest segment | Not built. At 2 Mbit/s a report takes 40 µs, so 8 hours of Mars (1.4 s) need 36,000 rows |
| A gap at each falling step | Not built. It splits the pass, and so restarts acquisition |
| Steps alone | A falling step reorders segments; `test_falling_delay_reorders_nothing` shows that |
| Steps of 1 ms or 0.01%, and a frame waits for the previous one | Chosen |

The wait is conditional on `Plan.has_linear_delays`, because existing plans with adjacent rows do reorder, and keep their
digests. An option cannot set that flag without changing the past, hence the key `linear_delays`.

A Halcyon week with a slope on every space contact has 42,290 rows instead of 12,666. Compiled and in-process it takes 6.0, 5.5 and 5.5
CPU seconds instead of 5.1, 5.0 and 5.3, alternating. We expected short rows to cost delivery. On 36 relay plans (three routers, bundles
of 10 kB to 5 MB, loads of 0.7 and 1.5), the delivered share equals that with the mean delay, to three digits.

The exports keep the larger of two parallel contacts, and would have compared single steps; they now merge the steps first. A pass reserves its antenna
for its whole range of delays, so back-to-back tracks lose up to twice their drift. Reserving per step was not built.

## Antennas

A key of an `antennas` table is a pool. With `receivers_per_antenna`, as in the DSN's multiple spacecraft per aperture, a pool has
antennas times receivers slots for neighbors, and a second one counts the neighbors to which it transmits. With one receiver the two are the same.

## Outages

Pass damage is keyed by a pass's start, which an option can move. Outages are Poisson processes keyed by the names of a site or pair, so an added pass
gets the same weather. In a branch, the past's seed supplies the outages that start up to one inbound light time after its time: they hit signals that were
already sent.

## Checks

50 random scenarios without the new keys have the ledgers of 224d6545. `tests/support/telecom_scenarios.py` combines the keys with backlogs, updates, later starts,
receive times and branches. One of its first 900 seeds failed the audit: a branch waited for the segment in progress at the planned rate, although a drawn
rate was slower.

`fault_simulation --link-models` passed 5,399 of 5,400 seeds. Seed 3725 exceeds its 120 CPU seconds uncompiled, with or without the wait: its drawn contacts start a storm of
fixed timers, with a checkpoint per three segments of 128 B. Compiled, it passes in 42 s, after 1.5 million events.
