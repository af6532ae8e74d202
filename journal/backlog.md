# Starting from a backlog

Replanning begins with data on the rovers and orbiters, but every run started empty. A backlog has to
be counted by about a dozen commands, keep its ages, and never be refused.

## Representation

Only the last option was built; the others were rejected after listing the code that they touch.

| Option | Assessment |
|---|---|
| Write each node's store, and recover from it | The ledger would have copies without an `ACCEPT`. The audit, the bounds, the forecast and the tuner would each need a second source of traffic. |
| Listed submissions at time 0, with the remaining lifetime and an age column | The solvers need no change. But every latency needs the age added, bundles share a header only if their lifetimes are equal, and the storage class depends on the lifetime. |
| **A listed flow that starts at the custodian, with creation times up to 0** | No contact precedes 0, so such a submission is simply there at the start. Expiry, deadlines, latency and the audit needed no change, nor did any format. The solvers clip their sample times to 0. |

The headers keep the original source (`Flow.original_source`). With the custodian there, policies
would not match, and a relay would account for its transit data as its own submissions.

Quota schedules and reservations are not built for a plan with a listed flow, so any backlog would
have disabled them. The quota planner now sees a backlog flow as up to eight bursts, grouped by expiry
(`approximate_backlog`), and reservations read sizes and lifetimes per row. The effect of these two
changes was not measured separately.

The storage check follows `limit_fragment_sizes`, and shares `measure_fragments` with the node. A check
while loading would miss budgets from settings and the headers of fragments.

## Continuing from a time

Moving `epoch` works only for plans with dates, and not for flows or faults with offsets. The key `start`
could keep the time axis and only drop what precedes it, but pacing, `--duration`, speeds and the
definition of a permanent link would then all need to know it. Instead the loader's last step shifts
the scenario. It follows the reduction to usable time: before it, a pass in progress would acquire
again, and two tracks in progress would tie for an antenna. The file has ages, not times, so it is
valid with either `start` or a plan that the user has shifted.

## What a node held

Replaying `STORE` and `RELEASE` would list both copies of every bundle whose custody signal is under
way, and miss submissions that a source has accepted but not yet recorded. `find_backlog` starts from
the audit's accepted submissions instead, and takes each fragment's committed receipt with the greatest
custody depth. No signal can have released that copy, so each node's list is a subset of its store.

A submission with fragments at several nodes gets one row per node. Moving it back to one node could
exceed that node's budget, and real fragments would need the audit to accept one submission at several
nodes. The cost is that counts rise by the extra rows, and that the parts succeed or expire separately.

A round-trip test found that writing a backlog from a run that itself had one replaced the original
source by the custodian.

## Measurements

`benchmarks/continuation.py` continues at 21%, 47% and 83% of the traffic's period, in process with
virtual payloads, on an eight-core VM. The error is relative to the bytes that the uninterrupted run
delivered after that time, which is stricter than relative to its total. Halcyon, `products` and
`crossing` are default weeks; the other four families have 40 nodes and 3 days. Every run passed its audit.

Seed 41, each family as generated, with `--load 2`, with halved stores, and with its busiest relay down
for a day: 84 continuations, of which 78 had an error of 0.000%. The others:

| Plan | Uninterrupted run delivers | Rows | Errors |
|---|---|---|---|
| Halcyon, load 2 | 74.26% | 96,406 to 376,147 (24 GB) | -0.014%, +0.005%, -0.038% |
| `constellation`, relay down | 99.39% | 294 | -0.005% |
| `multihomed`, relay down | 99.67% | 296, 606 | +0.001%, +0.013% |
