# One bottleneck, and storage in the bound

## Problem

An orbiter with 20 MB relayed 10-minute passes over a 20-minute round trip. `check` said that 360 of
360 MB fit and named a link; the run delivered 120 MB. The flow bound freed storage at transmission.
The path bound did not, but it ran only if the flow bound admitted less than twice the traffic, never
on large plans, and never named the bottleneck. The report used the flow bound, and its caption named
the link with the highest utilization.

## Options

`make_random_relay_scenario`, seeds 0 to 299; 189 of the runs lose over 10%. The rows are cumulative,
except the third.

| Bound | Of the 189, called 100% | Storage named first | Mean delivered share of the bound |
|---|---|---|---|
| Flow bound | 60 | 131 | 73.8% |
| Path bound below twice the traffic (the old `check`) | 51 | 131 | 77.2% |
| Flow bound with gates, without the path bound | 51 | | 74.9% |
| Gates, and the path bound on every small plan | 20 | 145 | 80.2% |
| Retry queues outside the store | 15 | 164 | 81.1% |

No run exceeded the bound, there or on 200 plans of `make_random_scenario`, which have faults and green
bytes. In 38 of the 500, a bound below the offered bytes was met to 1%.

Gates add little to the byte bound of small plans. They are what large plans have, and they give the
multiple at which a store saturates when everything fits. The Halcyon week with 40 MB per orbiter is
too large for the path bound: it was called 100% deliverable, is now bounded at 14.5 of 42.1 GB, and
delivers 12.9 GB. The first example is bounded at 151 MB.

Rejected without building:

- A cap on each arc of one store per round trip. Arcs are often much shorter than a round trip.
- A capacity on each vertex. The low-delay link back to the rover would make every release immediate.
  A gate instead applies only to the arcs whose copies outlast it, so any placement is valid.
- Ignoring release by expiry. An overloaded queue sends bundles just before they expire, so a run
  could exceed such a bound.

## Wrong guesses

- Gates were expected to fix the remaining plans. In the worst of them, one flow with `retry` had made
  its source's whole store unlimited, also for relayed and unconfirmed copies.
- With planned contacts alone, `relay-overflow` named the rovers' links above the cause "Relay overflow".
  Hence the second bound on the actual contacts. With it and the gates, `check` on 1,000-node weeks took
  21 against 17 CPU seconds (`constellation`) and 31 against 19 (`mars-relay`), in single runs.
- The exhaustive search of `test_path_bound.py` beat the gated bound. It samples storage just after each
  whole second, so a copy that expires then never meets one that arrived just before. The gates are
  tested against the same search with samples just before each second.

## Still open

The bound knows no storage reserves or reassembly, and the gates take the return delay from links that
are always open.

## The baseline of tested advice

Using the run as the only baseline would save a replay, but a run of an older release, or one with
clients, differs from its replay, and the difference would be credited to every change. So the replay
without changes starts last, and the run's ledger replaces it if it does not finish.
