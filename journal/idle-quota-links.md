# A downlink that idled beside a backlog

**Problem.** The CCSDS Mars plan delivered 88.3% of its 346 GB, and 91.0% in version 0.2.0; the bound is 94%. No
generated plan showed the loss. In one pass the main orbiter sent 2.4 of a possible 7.2 GB, and kept 8.1 GB. Its
traffic had drifted from the forecast, and later quotas toward the other station covered its whole backlog.

| Variant | Undelivered, GB | 120 plans of `compare_routing.py`, seeds from 0 |
|---|---|---|
| Version 0.2.0 | 31.1 | |
| Before, at two commits | 40.4, 42.7 | 97.78% of the path bound; median latency 3.49 h |
| No quotas; `sabr` | 38.8; 41.1 | |
| Wrong guess: another size of the quota graph, from 3 vertices per window to 10,000 in all | 41.3 to 44.8 | |
| Wrong guess: bytes count against their own quota, not the earliest | 43.5 | |
| **The earliest route's idle airtime is offered too** | 24.6 | 97.79%; 3.41 h |
| Both of the last two | 25.8 | 97.24%; 3.40 h |

A node sees whether its own link is idle, so only the later hops need spare capacity in the forecast. The family
with tight storage loses 0.2 points.
