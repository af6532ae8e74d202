# A witness for wide feasible plans

## Problem

The feasible plans had 3 to 8 nodes, two-way links and one priority, and 12d4a8f delivered 984 of 1,000.
Nothing checked their reference schedule, whose first draft had itself been infeasible
([hop costs](hop-costs.md)). A router could be fitted to these plans and still fail on common networks.

## Options

| Question | Option | Outcome |
|---|---|---|
| Repairs | Extend one reservation by the round trips, as the small plans do | Rejected on paper. It assumes a return link that is open at the same time and costs no airtime. |
| | Reserve each transmission, report and signal by itself | Chosen. Slow, shifted and missing return links need no further rule. |
| Priority | Schedule in descending priority | Not sufficient: bulk could be scheduled while an expedited submission waits for that link. |
| | Also close the link to lower priorities, from a copy's first byte until it has left | Chosen |
| Storage behind a one-way link | Free it with a signal through other nodes | Rejected on paper. That route is a router's choice. |
| | Keep the copy until the plan ends | Chosen. It also pays for the expiry report. |

## Checks

- The validator accepts the witnesses of seeds 0 to 299.
- A validator can share its author's mistakes, so 1,000 submissions of 100 plans were replayed alone on
  12d4a8f. Each had only the passes that its witness uses, and a lifetime equal to the witness's latency,
  with no margin. All arrived. This checks timing and repairs, not the sharing of links and stores.
- A test compares the validator's size bounds with the ledger. The first bound was wrong: a 100-byte
  submission radiates 293 bytes, not at most 292, because the sender also acknowledges the report.

## Wrong guesses

- **Stores of exactly twice the peak.** One node with a few kilobytes makes every source fragment down
  to 512 bytes. One plan had 162,000 fragments, and another was unfinished after minutes. A store now has
  at least 2% of the largest submission. Of 42 plans, the median then replays in 0.5 s, the slowest in 5.2 s.
- **Stopping a slow replay with an exception from a signal handler.** A worker running the compiled
  modules died with "fatal: out of memory". The congestion benchmarks let SIGPROF end a child process.
- **Any backlog behind a full relay is slow.** With sizes of 0.3 to 1.1 MB, ten times the traffic cost 11
  times the CPU time. With up to 1.7 MB, so that half of the submissions are fragmented, it cost 41 times.

## 12d4a8f

Wide seeds 0 to 299 that deliver everything: `balanced` 232, `sabr` 170, `cgr` 114. Only the other routers
deliver seeds 3, 120, 133, 170, 180 and 294. Of the 68 failing plans, 12 have a refusal at a full source.

`congestion_scaling.py`, CPU seconds at 1x and 10x on a loaded machine:

| Kind | `balanced` | `sabr` | `cgr` |
|---|---|---|---|
| `overbooked-link` | 0.69, 56 | 0.62, 27 | 0.28, 6.3 |
| `silent-outage` | 9.6, 81 | 2.0, 13 | 4.4, 31 |
| `full-hub` | 2.9, 72 | 1.2, 11 | 1.3, 15 |
| `updated-mesh` | 17, 161 | 1.6, 2.0 | 1.1, 1.3 |
| `full-relay` | 0.23, 9.6 | 0.19, 0.85 | 0.18, 1.3 |

`silent-outage` keeps its 10-day outage at both sizes. With an outage as long as the traffic, the ratios
were 77, 28 and 60: the cost is the backlog times the number of silent passes.
