# Detours among full relays

**Result.** The detours were a symptom. Ground stations limited their downlinks far below what their stores allow, so all orbiters filled; [three changes](#the-stations-were-the-cause)
raise that throughput, but [two of five new seeds](#new-seeds) still miss the target. Both rules that wait for a full relay are rejected. [The first](experiments/wait_for_full_relay.patch), described next,
[lost up to 27%](bugs/waiting-skips-detour-passes.md) on 12 of 246 small plans, and only its cheaper selection of products is kept.
An independent test then [narrowed the first change, and removed the third](#after-an-independent-test).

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

## The stations were the cause

### Where the time went

`benchmarks/time_budget.py`, 1,000 node processes, seed 504, one run each on 32 cores that other jobs shared (load averages of 50 to 250, the run's own included).
The first two columns are 25340c81. The others have only the first change below, in a build without a profile.

| | Unloaded | Half the stores | That, after | Twice the load, after |
|---|---|---|---|---|
| Wall time, s | 42 | 287 | 63 | 126 |
| Start: 50%, 90%, last | 7.7, 8.0, 8.2 | 7.7, 8.1, 8.4 | 6.9, 7.4, 7.4 | 7.2, 7.6, 7.6 |
| Replay: 50%, 90%, last | 35.2, 35.2, 35.2 | 275, 275, 275 | 56.2, 56.6, 56.6 | 116.2, 116.5, 116.5 |
| Cores in the replay: user, kernel, disk wait, idle | 46%, 15%, 1%, 38% | 54%, 13%, 2%, 31% | 50%, 13%, 1%, 36% | 65%, 12%, 1%, 22% |
| Nodes waiting for others | 98.2% | 98.5% | 97.7% | 97.4% |
| CPU time of all nodes; of the busiest, s | 216; 9 | 1,652; 58 | 414; 17 | 960; 35 |
| Grants, millions | 1.0 | 5.5 | 1.4 | 2.3 |
| Undelivered bundles | 0 | 8 | 0 | 0 |

There is no tail: all nodes advance together, at the pace of the station and the six orbiters with a downlink. The limit is about twice the unloaded replay, for twice
the copies, plus 15 s to start and audit: 70 s. The profile of those nodes was flat. Storage status took 25% of their time, route planning 11% without its searches, and nothing else over 7%.

### Each change by itself

A downlink block that lacks a segment stays reserved for a round trip of 10 to 30 minutes. A station can therefore pass about four stores per round trip, and every
byte that it keeps for another reason costs a multiple. Sampling its storage during the replay showed three such reasons:

1. [Any expedited reserve put credit in force](bugs/expedited-reserve-keeps-credit.md), and that renewed the reserve.
2. Loop damping held bundles that had wandered among orbiters for up to an hour, one second from their destination. Stored bundles then took over half of the store.
   A bundle that can arrive within the shortest hold now passes each node once.
3. Forwarded copies awaited a custody signal for up to two minutes. A flag now asks for a signal per 1/64 of the store.

In process, millions of events, which are exact. Seed 504 has 2.18 unloaded. Every finished run delivers all bytes.

| Changes | 504, half the stores | 504, twice the load | 14, twice the load |
|---|---|---|---|
| None | 6.99 in the first 8 of 41 hours | 5.32 in the first 5 | |
| 1 | 3.86 | 6.98 | 7.55 |
| 1 and 2 | | 6.31 | 5.94 |
| 1 and 3 | | 6.13 | 8.35 |
| All | | 5.80 | |

Credit requests also became native objects, which changes no digest. They had been 10% of the busiest nodes' time; the gain was not timed on an idle machine.

### Rejected

| Option, with change 1 | Gain | Why not |
|---|---|---|
| [No longer detour](experiments/wait_after_twice_the_hops.patch) for a class whose head has taken eight hops, and twice those of a planned route, while a later detour remains | Seed 14, with change 3: 8.35 to 5.33 | Of 944 random meshes of 5 to 12 relays, two lose 7 and 9 points in the mean of eight variants. One refuses more at its sources. In the other, the longer detour was the only way to an idle downlink. A bundle's past does not show that this detour is futile. Change 2 has most of the gain. |
| Early signals to every node that advertises credit | 504: 6.98 to 6.17 | `crossing` with half the stores has 14% to 18% more events. The flag leaves it unchanged. |
| A scarce node does not wait for a fuller block | 504: 6.17 to 5.91 | No gain on 200 nodes if only stations do so |
| Advertise only if the open credit is below the request, and grows by a quarter | 200 nodes: 3% | Within the noise of any change |
| Request no credit for an upstream backlog alone, or at most one store | 200 nodes: 6% more events | No gain |

**Wrong guess:** that advertisements were the excess. Requests do circulate, because each node adds its neighbors' to its own: on 200 nodes they reached 4e15 bytes,
and hundreds stood for hours after all stores had drained. That is not fixed. Shares are max-min fair, so such a request counts as that of any large backlog.

### What it costs

Delivered bytes against 25340c81, by plan:

| Plans | Count | Differ |
|---|---|---|
| The differential test's | 400 | 1, by under 0.1 points |
| Feasible, small and wide | 499 | 0 |
| `congested_plans.py` | 60 | 0 |
| A hub with a full relay and a periodic detour, like the first rule's failures | 150 | 0 |
| One to three orbiters that overload a small station, with expedited flows | 396 | 65: 12 lose over a point, up to 15.5, and 23 gain, up to 36; mean +0.4. Two lose their last bytes, and four gain them. |

Those plans are chaotic. With change 1 alone, the eight worst of 300 other such stations were replayed with eight loss seeds each. Their means changed by -3.5 to +5.0 points, while one plan's seeds differ by up to 62.
With all changes, six of the worst changed by -6.1, -2.5, -0.9, -1.8, +0.4, -2.0 points in the mean of 48 loss seeds each.

### New seeds

`benchmarks/overload_ratio.py` at 16908c28, profile-guided, one run each on an idle machine with 32 cores. Every finished run delivered all bytes. No earlier commit was timed on these seeds.

| Seed | Unloaded, s | Twice the load | Half the stores |
|---|---|---|---|
| 601 | 35.4 | 278.5 (7.9 times) | 67.9 (1.9) |
| 602 | 27.3 | 34.0 (1.25) | 29.1 (1.07) |
| 603 | 32.4 | 39.8 (1.23) | 31.6 (0.98) |
| 604 | 26.9 | 33.6 (1.25) | 28.0 (1.04) |
| 605 | 32.3 | Stopped after about 250 s | Not run |

**The target of 2.5 times is missed** on seeds 601 and 605 with twice the load. On 605, and probably on 601, [reports of an ended outage circulate](bugs/open-overloaded-relays-replay-slowly.md) among a few nodes, which replan for each one. Those runs kept few cores busy:
seed 605 used 6 of 32 on average, against 12 for seeds 603 and 604, which suggests a few slow nodes. On the development seeds, the stations' stores bind, and bundles still detour until the backlog has drained.

### After an independent test

The figures above include all three changes in their first form. An independent test with 550 plans of its own found that
[changes 1 and 3 lost data](bugs/station-rules-lose-data.md) on every seed of some plans. We had seen such losses, and taken them for noise.

Delivered MB and expedited bundles on its worst plans, in the mean of three run seeds (two for one cell):

| Variant of change 1 | `starve17` | `ground28` | `sink45` | `station40` |
|---|---|---|---|---|
| 25340c81 | 288; 175 | 204; 249 | 332; 454 | 962; 198 |
| As merged | 206; 80 | 163; 248 | 278; 455 | 655; 197 |
| The reserve lasts four delays and a minute, not two delays | 188; 36 | 162; 246 | 266; 455 | 742; 197 |
| The reserve lasts 20 delays and an hour | 184; 181 | 155; 202 | 270; 454 | 635; 197 |
| Credit while any refusal is recent | 261; 150 | 201; 249 | 286; 454 | 835; 197 |
| Credit only for the refused peer | 209; 70 | 128; 199 | 282; 454 | 800; 196 |
| No credit only while most bytes await no repair, and without change 3 (chosen) | 288; 175 | 204; 249 | 334; 454 | 960; 198 |

Without credit, a station passes its store divided by the share of bytes that await a repair, per round trip. In those plans that share is high, so little was
gained, and the refusals cost airtime on both links.

| 280 station plans against 25340c81 | Mean | Gain over 3% | Lose over 3% | Worst |
|---|---|---|---|---|
| As merged | +2.5% | 82 | 45 | -32% |
| Chosen | +1.4% | 35 | 18 | -15% and -13%, on nine seeds each |

Most plans have one seed; the worst were repeated. Those two have return links of 240 bit/s. Of 42 further plans, one loses 12% to 19% on all four seeds, and one with ordinary return links about 30% on two of five.
**The chosen rule thus still loses some plans.** It stays because the old
behavior lost 40% to 60% on others. A further condition on the return link's rate was not tried, since we had no bound from which to derive its threshold.

Seed 504 with the chosen rule, without a profile, one run each at a load average of about 35: 31.2 s unloaded, 84.6 s with twice the load (2.7 times),
and 45.8 s with half the stores (1.5 times). All bytes were delivered. The five new seeds were not repeated.
