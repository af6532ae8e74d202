# The slowest event of each plan second

**Problem.** Coupled nodes wait for the slowest one in each plan second, and a six-minute week leaves
it 0.5 ms. Cost tables and route searches were suspected.

**Method.** The in-process driver replayed minutes 20 to 50 of 1,000-node weeks (seed 1, also used for
development), compiled, with tables prefetched as on a host and the garbage collector off. Each event's
CPU time was split into the search kernel, the table kernel and the rest. The *critical path* is the
mean over plan seconds of the slowest node's time. These are single runs on a shared VM: "the rest" is
the same code before and after, and shows noise of up to a third.

| Critical path, µs per plan second, before → after | All | Searches | Tables | The rest |
|---|---|---|---|---|
| `mars-relay` | 1,272 → 1,010 | 273 → 269 | 448 → 198 | 651 → 628 |
| `constellation` | 798 → 584 | 311 → 210 | 121 → 92 | 450 → 345 |
| `solar-system` | 1,033 → 605 | 697 → 192 | 38 → 15 | 374 → 447 |
| `multihomed` | 538 → 344 | 160 → 88 | 11 → 3 | 423 → 283 |
| `stress` | 256 → 142 | 67 → 15 | 39 → 6 | 160 → 124 |

| Events above 300 µs, by main cause | Searches | Tables | The rest |
|---|---|---|---|
| `mars-relay` | 880 → 772 | 186 → 115 | 4,155 → 4,064 |
| `constellation` | 1,129 → 738 | 41 → 38 | 3,145 → 1,532 |
| `solar-system` | 518 → 292 | 18 → 9 | 1,918 → 3,302 |

Wrong guess: that the kernels were nearly all of it. The slowest node of `mars-relay` has eight events
and four searches in its second, with a flat profile. Numba's dispatcher is under 1% of it.

On 300 node processes with 6 cores (`mars-relay`, seed 101), the wall time did not change: 32.6-35.9 s
before and 31.8-34.3 s after, in three alternating runs.

## Each change by itself

The recorded searches were repeated with other tables. Critical path of the searches, and in
parentheses the prefetchers' CPU time, in µs per plan second:

| Tables | `mars-relay` | `constellation` | `solar-system` | `multihomed` | `stress` |
|---|---|---|---|---|---|
| Before | 364 (407) | 275 (296) | 1,291 (186) | 174 (208) | 65 (15) |
| Receivers in other regions count as sources (kept) | 375 (307) | 262 (256) | 305 (160) | 168 (209) | 62 (17) |
| And at least 300 entries (kept) | 309 (448) | 179 (275) | 120 (211) | 128 (393) | 11 (31) |
| At least 1,000 entries | 265 (1,198) | 204 (424) | 154 (409) | 115 (660) | 12 (150) |
| Four times the entries, 500 to 6,000 | 321 (990) | 162 (863) | 163 (552) | 113 (766) | 11 (54) |

The forecast has no custody signals, so a table ended before it covered their region, and the search
for a signal over a one-way gateway took up to 13 ms.

Some searches start hours or days ahead, and built a full table of about 2 ms inside the event.
Prefetching eight hours ahead was rejected on paper: the cache and its page tables would take 1.2 GB more.
Critical path with these builds included:

| Lookahead of full tables; entries beyond it | `mars-relay` | `constellation` | `solar-system` | `stress` |
|---|---|---|---|---|
| 40 minutes; all | 896 | 321 | 387 | 153 |
| 1 hour; 1/4 | 408 | 174 | 224 | 54 |
| 1 hour; 1/16 (kept) | 293 | 124 | 224 | 22 |
| 1 hour; 1/100 | 304 | 119 | 170 | 20 |
| 90 minutes; 1/16 | 280 | 119 | 143 | 21 |

At first only fallback routes had small tables, which is the "after" of the first two tables and of the
runs on node processes. Custody deadlines search far ahead too. With small tables for those, the
critical path is 750 µs on `mars-relay` (tables 59) and 511 µs on `constellation` (tables 11).

## Set-up

Choosing fragment sizes took 28 s on `solar-system` and 7 s on `constellation`, mostly for tables.
Samples were routed flow by flow, so a destination's tables were evicted and built again, and each
was sized for all of its sources. With samples in time order and tables sized for the sampled flows, it
takes 1.9 s and 2.0 s. The other tables of a 1,000-node week take 1-4 s, as before.

## Plans behind a thin uplink

The first hour hides the slow ones of `solar-system`. Over 25 hours of seed 103, the critical path is 2 to 3 s per plan
hour, and up to 9 s while commands queue for an uplink of 500 to 2,000 bit/s. Every class is then booked. A log of the
slowest node's plans showed four causes. Nine in ten of those plans chose the same next hop again.

| Cause | Change |
|---|---|
| A class kept its bookings after its queue had emptied, until its next plan. They were never merged, so each projection scanned a booking per class. | They are released before the node's next plan |
| Short passes at the destination leave a route little tolerance. Classes that would leave in hours were displaced every four minutes, dozens in one event. | Displacement waits for half of the wait, within a sixteenth of the slack |
| Stations passed an expedited excess to each other, with two plans of 20 searches per bundle | The exception from settling for expedited classes is deleted |
| Each bundle that entered an empty booked class took three or four searches | The previous route is projected first, and kept if it has slipped by at most a hop cost |

Critical path in seconds, in process and compiled. These are single runs of a prototype with switches, side by side on
an eight-core VM. Its reused routes had no age limit.

| Seed 103 | Hours 0-24 | Hours 20-24 | Worst hour |
|---|---|---|---|
| Before | 94.2 | 34.6 | 9.1 |
| Only released bookings | 82.6 | 27.3 | 6.9 |
| Only deferred displacement | 83.5 | 28.0 | 7.4 |
| Only expedited settling | 88.9 | 29.8 | 7.3 |
| Those three | 71.4 | 19.4 | 5.5 |
| And reused routes (kept) | 67.2 | 17.3 | 5.0 |

Reuse by itself took hours 0-3 from 13.0 to 11.3 s. With only the command flows, it saves 28-30% of the slowest nodes' searches.

With the final code, hours 0-24 take 32.1 s instead of 42.2 on seed 102, and 32.4 s instead of 45.7 on seed 108, which was
not used for development. Their worst hours fell from 3.3 s to 2.1 and 1.9 s. That VM was less loaded, so compare only
within a pair.

On 1,000 node processes and eight cores, CPU time binds instead. The whole command for six hours of seed 103 took 67.7,
71.3 and 78.4 s before, and 54.4, 70.4 and 72.5 s with the prototype, alternating. That gain is within the VM's noise.

One day of only the command flows reproduces the cliffs in a fifth of the time. At 1,000 nodes, before → after, with
equal delivered bytes. Seeds 104 to 106 were not used for development, and ran the final rules with the keyed heap of
[search-pruning.md](search-pruning.md):

| Seed | Critical path, s | Mean hops | Revisiting bundles | p99 latency, s: normal | Expedited |
|---|---|---|---|---|---|
| 101 | 38.8 → 23.8 | 7.45 → 6.97 | 4,462 → 4,444 | 60,417 → 61,025 | 22,007 → 21,795 |
| 103 | 42.8 → 33.1 | 8.68 → 8.25 | 4,758 → 5,156 | 80,533 → 80,539 | 59,844 → 59,844 |
| 104 | 33.4 → 28.5 | 6.57 → 6.35 | 3,521 → 3,163 | 30,221 → 30,523 | 11,225 → 11,225 |
| 105 | 40.2 → 30.7 | 7.35 → 6.98 | 4,572 → 4,330 | 39,095 → 39,083 | 22,900 → 22,015 |
| 106 | 28.2 → 26.8 | 6.31 → 6.30 | 1,272 → 1,315 | 22,888 → 22,901 | 15,108 → 15,108 |

The latency histogram's buckets are 1% wide. Forty half-day plans of `suite.py`, with up to 60 nodes, deliver everything as before, at
the same mean hops and p99. The worst share of revisits on `products` rose from 0.14% to 0.36%, by the reuse of routes.
Sixty congested plans deliver 97.50% of their bound with the prototype, against 97.48%. The same 299 of 300 feasible plans are delivered.

| Rejected | Why |
|---|---|
| No plan after a displacement at all | 5% less critical path than deferring it, but [two directed cases](late-binding.md) need it |
| A fallback route that starts up to 12 hours later, and so serves all fragile passes until then (`experiments/distant_fallbacks.patch`) | Equal hops and latencies. 13% fewer searches with only commands, but 1-5% with all flows, and no less time on three families. |

**What binds now.** Outside those hours, the critical path is 2 to 2.5 s per plan hour on `solar-system` and `mars-relay`. Routing
is a third of it on `mars-relay`, whose slowest node has seven events in its second. On `constellation` it is 3 to 4 s, and half of
that is single unrestricted searches of eight to ten hops, which each hop repeats. On the less loaded VM, the first five hours of
`multihomed` (seed 923) take 1.1 s each, 39% of it routing. Its week on 32 cores takes 3.5 s per plan hour, so slow events do not bind it.
