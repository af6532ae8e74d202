# Detours among full relays

**Result.** The waiting rule below is [rejected](experiments/wait_for_full_relay.patch): on 12 of 246 small plans that had delivered everything, it
[lost up to 27%](bugs/waiting-skips-detour-passes.md). Only the cheaper selection of products is kept, so these runs are still slow.

**Problem.** Six hours of a 1,000-node `mars-relay` (seed 504) take about 38 s. With twice the load or half the stores, they were unfinished after 170 s;
0.3.0 took 108 s with twice the load. The [congested suite](congested-plans.md) had not shown it, and 200 nodes show it only with both changes together.

**Cause.** The stores of the three ground complexes limit the trunks, so all orbiters fill. A node knows only its own neighbors' credit, so a detour around a full one always
looks better than waiting. It leads through an asset to another full orbiter. In the sixth hour, two fifths of the stored copies had taken eight or more hops, one 72, and
29% of the transfers were declined. Loop damping holds a bundle for minutes only, because passes are short. We had expected slow searches, which were a quarter of the time.

**Method.** In-process, compiled, one run each on a loaded VM. Event counts are exact. The variants are cumulative only where stated.

| 200 nodes, half the stores and twice the load; 14 plan hours | CPU s | Events, millions | Delivered after 10 h, of 1,228 MB |
|---|---|---|---|
| Before | 107 | 2.24 | 976 |
| From a depth of 4, no detour with more hops than the route through the full neighbor | 72 | 1.80 | 980 |
| From a depth of 8, no detour at all | 75 | 1.86 | 1,033 |
| From 4 | 64 | 1.64 | 1,107 |
| From 2 | 63 | 1.66 | 986 |
| From 4, and a bundle that was declined twice awaits its timer | 71 | 1.74 | 1,009 |
| From 4, with the guard and the selection below (chosen) | 69 to 74 | 1.70 | 1,033 |
| That, with credit advertised to a quarter of many requesters at a time | 69 | 1.54 | 1,039 |

The last row was rejected: on 1,000 nodes it saved 14% of the events, but had delivered 11% less after eight hours.

**The guard.** Waiting must not give up the last detour. One search, in place of the detour's, therefore proves that a detour without the full neighbors remains after the wait.
It must carry the whole queue, and arrive in the first half of the head's time. On these plans it changed no decision.

**The selection of products** took 15% of the busiest nodes' event time, without its searches. An orbiter's first 64 windows end long before any expiry, so the selection can prove no excess.
It now finds that out before it searches, and lists the windows of all links in one NumPy expression. On the 200 nodes that saves about a tenth of all searches.

| 1,000 nodes, half the stores | CPU s: hours 0 to 6 | Hours 6 to 14 | Delivered after 14 h, of 3,559 MB | The whole plan |
|---|---|---|---|---|
| Before | 321 | 528 | 2,052 | Not finished |
| After | 208 | 83 | 2,702 | 315 s |
| After, with twice the load instead | 281 | 114 | 5,086 of 7,118 | 464 s |

Bundles that wait arrive sooner. The probable reason is that wandering ones took the credit of the orbiters with a trunk.

## What it costs

Overloaded plans with half the stores, before and after; every audit passed. The table and the 1,000-node figures precede the exception below.

| Plans | Count | Change of the delivered share, in points |
|---|---|---|
| `crossing`, 12 and 24 nodes, twice the load | 11 | -1.1 to +1.9; mean +0.3 |
| `mars-relay`, 60 nodes, four times the load | 8 | -4.0 to +1.6; five within 0.01 |
| The three other families, the same | 6 | 0 to +0.04 |

**The loss of four points is systematic.** Wandering bundles also use idle stores, and those that wait at a source take the space of its submissions.
A node whose own submissions take over a quarter of its store therefore detours as before. That recovers about half, and leaves the events of the 200 nodes unchanged.

| MB refused of 1,870 on that plan (seed 11), three seeds of the run | |
|---|---|
| Before | 115, 158, 94 |
| Waiting at all nodes | 189, 171, 182 |
| Except with over a quarter (chosen) | 157, 120, 178 |
| Except with over a sixteenth | 197, 127, 113 |

**What binds.** While traffic lasts, such a run has 2.2 times the events of its first, uncongested hours. The excess is advertisements, and blocks that are declined because the credits of a hundred senders overlap.
