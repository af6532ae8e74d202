# The time of `check`

All times are from interpreted source on 32 cores at load averages of 60 to 90. Equal runs differ by up to 40%.

## One search per flow

On 10,000 sensors, each flow took a backward search of the whole plan for its return route, and a forward one for its lifetime.
Almost all of these only show that some route exists.

| Option | Verdict |
|---|---|
| Look for a direct return contact first | Not built. It needs that topology, and leaves the forward searches. |
| Stop each search at its target | Not built. One relay has thousands of links, so a search stays linear in the plan. |
| Search from the end that more flows share | Not built. Flows between distinct pairs share no end. |
| Landmarks (chosen) | 16 searches for 10,930 flows, and 65 instead of 4,021 on `imaging` |

A landmark is a node and a time on a route that an exact search found. It can only prove that a route exists, so every warning still
comes from an exact search. Every fourth miss adds one, up to 128.

Flows that are too late still need a search each. Those searches now skip other nodes without transit. With a lifetime of one hour on
10,000 sensors, all flow warnings take 11 CPU seconds. If all nodes forward and most flows get a warning, the time is still quadratic.

The eight threads stayed at first. With few searches left, they only contended: 2.9 and 4.2 CPU seconds on `imaging`, against 1.3 and 1.7 for one.

## Linear programs that change nothing

A ten-node week took up to 21 solutions of the path program. CPU seconds of all bounds, with each change added to those above it:

| Change | 234 passes, limit 4.04 | Contended, limit 1.04 | Contended, limit 0.84 |
|---|---|---|---|
| Before | 12.5 | 17.7 | 25.4 |
| No limit for the planned contacts; the maximum flow alone confirms a limit; no second step after one without prices | 5.3 | 7.3 | 12.8 |
| One greedy pass before each solution, instead of that last rule | 1.9, with 1.1 of compilation | 5.8 | 8.3 |
| Up to eight passes, and a greedy flow near the bound suffices | 2.1, likewise | 6.8 | 4.9 |
| A confirmation also needs a greedy flow | 0.8 | 12.3 | 5.0 |

A feasible flow is a lower bound on every dual value, so a skipped solution could not have lowered the result. A pass takes 10 to 40 ms.

Failures and wrong guesses:

- Confirming a limit by the maximum flow alone changed 2 of 150 random results: the program finds a much lower limit for the scaled traffic
  there, and `check` should then state a whole multiple or none. The last row repairs that, and costs the nearly full plan 6 s.
- Most storage rows are implied by their neighbors. [Removing them](experiments/implied_storage_rows.patch) cut the paths' rows 2 to 5 times and
  gave better prices, but the three plans took 7.7, 7.1 and 9.7 s instead of 5.3, 7.3 and 12.8. The budget counts rows, so the solver
  ran more rounds. It also changes the digits of warnings.
- On two of three plans, routing in order of submission delivered 85% to 87% in a first pass where the order of deadlines delivered 91% to 99%.
- 24 passes instead of 8 proved 3 more of 16 failed cases, all on one of nine plans, and triple the cost of the others.

## Smaller changes

The windows and vertices are built once per bound instead of twice, and without route tables. The checks of UTC offsets and of AM and PM are
skipped in a plan without clock times; they were 2.4 s of the profile of the sensors. Neither was timed alone.

## Results

Whole commands on a new seed where the plan has one, old and new alternately. Seconds are wall / CPU.

| Plan | Before | Now |
|---|---|---|
| `sensors`, 10,000 nodes; the old version ran once, beside the new | 150 / 131 | 21.8 / 29.3, 26.9 / 26.0, 26.5 / 30.5 |
| `sensors`, 1,000 nodes* | 5.0 / 4.9, 5.1 / 4.9, 6.0 / 4.5 | 4.1 / 3.8, 4.9 / 3.8, 4.9 / 3.9 |
| 234 passes | 21.7 / 17.4, 16.4 / 14.3, 15.0 / 13.4 | 2.9 / 2.3, 2.4 / 2.2, 2.2 / 1.8 |
| Its `report --budget 0` | 13.1 / 12.3, 12.7 / 12.7, 13.2 / 12.9 | 2.2 / 2.2, 2.6 / 2.4, 2.1 / 2.1 |
| Halcyon | 3.7 / 3.0, 4.1 / 3.2, 5.2 / 2.9 | 3.1 / 2.4, 3.5 / 2.6, 3.2 / 2.6 |
| Its `report --budget 0`, seed 0 | 3.6 / 3.2, 2.6 / 2.6, 3.8 / 3.2 | 3.3 / 3.2, 3.0 / 2.9, 3.2 / 3.0 |
| CCSDS Mars | 2.2 / 1.9, 1.8 / 1.8, 2.1 / 1.8 | 2.1 / 2.0, 2.2 / 2.0, 1.7 / 1.6 |
| `products` | 6.8 / 6.7, 6.5 / 6.1, 8.4 / 5.8 | 6.2 / 6.3, 6.6 / 5.6, 8.1 / 7.9 |
| Four contended plans, once each | 33.4 / 28.0, 4.2 / 3.9, 18.2 / 15.8, 41.6 / 43.4 | 13.8 / 12.9, 4.2 / 4.0, 10.7 / 4.4, 13.0 / 13.2 |
| `imaging`, 250 nodes | 9.4 / 11.7, 9.6 / 9.1, 9.9 / 8.9 | 11.0 / 12.3, 10.4 / 9.3, 10.9 / 10.1 |
| `imaging`, 25 nodes | 4.5 / 4.2 | 5.0 / 4.5 |
| `campaign`, 780 and 78 days | 25.9 / 30.4; 9.0 / 8.6 | 18.7 / 24.5; 8.1 / 7.8 |
| `stress`, 1,000 nodes* | 16.1 / 22.6 | 17.3 / 19.0 |
| `mars-relay`, `solar-system`; 1,000 nodes, 2 days* | 32.9 / 32.1; 25.5 / 34.1 | 27.3 / 26.0; 25.7 / 27.0 |
| `multihomed`, `constellation`; likewise* | 15.0 / 16.5; 20.9 / 17.8 | 14.9 / 15.6; 16.2 / 17.6 |

\* Still with the eight threads.

The bounds and warnings were equal on all of these, on 20 other plans and 150 random ones, and so were 24,206 warnings about the flows of 1,200 random plans.

What remains:

- `imaging` is about 10% slower. Its searches were short, and each of its 5,404 flows now takes four queries of the landmarks.
- A nearly full or overloaded plan still takes one to six solutions.
- `products` spends its time on reading its list and on maximum flows. Large plans spend theirs on reading contacts, `choose_vertices` and maximum flows.
