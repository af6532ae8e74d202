# The smallest store, lifetime or rate

## Problem

`sweep --vary` needs the values in advance, and the smallest value that passes on ten seeds says nothing about an eleventh.

## Design

Values lie on a geometric grid with 16 steps per doubling. The search starts at the unchanged scenario's peak storage, worst latency or planned rate,
halves or doubles until the result changes, and bisects. Idle cores replay both possible next values, which changes no result. The minimum is then
replayed on three times as many unseen seeds, for a Clopper-Pearson bound.

| Option | Result |
|---|---|
| Peak storage as the answer | Wrong in both directions. On `examples/relay` the orbiter peaks at 52 MB; `balanced` is on time with 43.5 MB, and `sabr` needs 79.8 MB. |
| Bisection over the whole range | Not built. Its first values are thousands of times too small, and tiny stores replay slowly. |
| Raise the value until the unseen seeds pass | Not built. Those seeds would no longer be unseen, and the bound would be false. Misses are stated instead. |
| One rate for all contacts of a link | Not built. It would remove the plan's rate steps and its faults. All rates are scaled by one factor instead. |

On `examples/relay`, a minimum took 6 to 10 values. With 10 seeds, all 30 unseen ones passed in four searches for a store or a rate. With 4 seeds,
10 of 12 passed at the minimum lifetime, as the rank statistic predicts.

## Delivery is not monotonic

With `sabr`, 8 of 10 seeds passed at 62.8 kbit/s, 1 at 74.6 and all at 81.4. A relay can also be on time only while it is small enough to divert traffic.

| Option | Result |
|---|---|
| Bisection alone | It returned any boundary, so a value just above the minimum could fail. It said "none" after two values. |
| Every step of the range | Not built: 320 values for a rate, and about 550 for a store |
| The 16 steps above a boundary; a failure moves the search above it (chosen) | Up to 16 more values, all in one round |

At the range's lower end nothing is verified: for a store that the traffic does not need, those 16 values took over a minute.
If the estimate and the largest value fail, nine powers of 2 around the estimate follow. The result is no proof for untested values.
