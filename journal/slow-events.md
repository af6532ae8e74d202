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
