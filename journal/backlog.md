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
changes was not measured separately. [One planning rule](one-planner.md) later replaced the bursts.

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

Further plans. The last column is the worst error relative to the uninterrupted run's total.

| Plan | Seeds | Uninterrupted run delivers | Errors | Of the total |
|---|---|---|---|---|
| Halcyon, `products`, `crossing` | 142, 143 | 100% | 0 | 0 |
| `products`, load 2 | 142, 143 | 100% | 0 | 0 |
| Halcyon, load 2 | 142, 143 | 72-76% | -0.08% to +0.03% | -0.02% |
| `crossing`, load 2 | 142 | 100% | 0 | 0 |
| `crossing`, load 2 | 143 | 98% | +0.55% to **+3.3%** | **+1.8%** |
| `short-contact`, `relay-overflow` | default | 100%, 94% | -0.06% to +0.02% | -0.06% |
| CCSDS Mars | | 93% | -0.46% to +0.54% | -0.36% |
| Halcyon, load 4, halved stores | 41, 142, 143 | 36-38% | -0.08% to +0.02% | -0.03% |
| `products`, load 4, halved stores | 41, 142 | 74-78% | -0.31% to **-1.5%** | -0.96% |
| `crossing`, load 4, halved stores | 41, 142, 143 | 22-32% | **-19.8%** to **+2.8%** | **-11.9%** |

Five of the nine `products` continuations at load 4 are missing: beside other jobs on 32 GB, one
continuation and one uninterrupted run ran out of memory, at 12 and 6 GB.

### The misses on `crossing`

The suspects were lost credit state, the backlog's effect on the storage forecast, and the quotas, which a
continuation plans anew. Seed 41, load 4, halved stores, from 83% of the period, one run each:

| Variant | Uninterrupted, in all | Uninterrupted, after that time | Continuation |
|---|---|---|---|
| As committed | 1.57 GB | 441 MB | 373 MB |
| Quotas that ignore the backlog | | | 388 MB |
| A storage forecast that ignores the backlog | | | 348 MB |
| No quotas in the continuation | | | 483 MB |
| No quotas in either | 1.83 GB | 474 MB | 473 MB |
| As committed, two other seeds of segment loss | 1.58, 1.61 GB | | |

Without quotas the two agree, so the backlog is sufficient state here. The difference comes from the
quotas, which at this overload also cost the uninterrupted run 14%. That is not fixed. The other seeds
were not examined.

## Other checks

- Without a backlog, the digests of 3 hours of Halcyon, `products` and `crossing` did not change.
- A Halcyon continuation with 45,982 rows (2.93 GB) had one digest with real and virtual payloads, in
  process, and after `resume` following a killed launcher.
- Running each command on it found two defects. `tune --plan-only` derived 385 MB for a rover that held
  1.2 GB, because a negative creation time indexed the forecast's bins from the end. And the tuner did
  not remove a lost node's backlog with its other flows.
- Two neighbors whose backlogs for each other leave no space for one bundle deliver nothing, unless a
  third node can take some. Custody permits no move there. With one bundle of space, everything arrives.
