# The custody bound, and a limit that is no margin

## Problem

`check` named a "bottleneck" and a multiple of the traffic, and operators read that as a margin. Against
`sweep --find-margin` with one seed, it was up to 5 times too high in a conjunction without uplink. Among
thousands of sensors it named the wrong source. There were four causes:

1. After the first expiry of any flow, the bounds freed each copy on arrival. One command with a short lifetime thus removed custody from the whole plan.
2. Gates took the return delay of links that are always open, and so saw no gap in the uplink.
3. Storage was counted in payload. A 32 B reading is charged 288 B.
4. At 10,000 nodes, a node has five vertices, and its gaps between passes vanish.

## Options

| Option | Verdict |
|---|---|
| Each path of the linear program holds its copies until its own expiry | Not built. Arc costs would depend on the deadline, and plans of many weeks or nodes get no program. |
| Scale stores by payload / charge | Not built. Only the largest bundle of a group gives a true bound, and the coarse vertices remain. |
| Find the margin by replay | 6 to 450 s for the plans below. That is `sweep`. |
| Subtract reserves and shares | No bound, because a node can lend them |
| A maximum flow without time, for a few intervals (chosen) | 0.01 to 0.2 CPU seconds up to 1,000 nodes, and 2 s at 10,000 |

A heuristic selects the intervals, and the flow proves each, so the heuristic needs no proof. It scores runs of gaps, not single
ones: the sensors that overflow first have slow links, and carry a backlog over several passes.

## Results

| Plan | Before | Now | Margin |
|---|---|---|---|
| No uplink for 14 days, four plans | 3.01, 6.25, 9.03, 7.71 | 1.36, 1.62, 2.00, 3.03 | 1.30, 1.41, 1.76, 2.83 |
| `sensors`, 200 nodes | 3.18 | 2.70 | 2.48 |
| `sensors`, 3,000 nodes | 3.17 | 2.61 | 2.38 to 2.5, by single replays |
| `sensors`, 10,000 nodes | 3.18 | 2.60 | Not replayed |
| `examples/relay` | 3.35 | 3.35 | 2.95 |
| `products` | 3.12 | 3.12 | 2.95 |
| `short-contact` | 1.34 | 1.22 | 1.19 |
| `timer-storm` | 2.58 | 2.58 | 2.48 |
| `constellation`, 40 nodes | 6.59 | 6.59 | 5.42 |
| `multihomed`, 40 nodes | 13.2 | 13.2 | 9.51 |
| `crossing`, 12 nodes | 5.24 | 5.20 | 3.36 |
| `campaign`, 20 days | 2.21 | 2.11 | 1.30 |
| `mars-relay`, 40 nodes | 16.2 | 17.2 | 9.11 |
| `solar-system`, 40 nodes | 12.5 | 12.5 | 6.17 |
| A congested relay plan with outages | 1.14 | 1.04 | 0.046 |

At 3,000 nodes, three sources refuse data at 2.5, and the named one is among them. The one that was named before is not.

No replay exceeded the custody bound in 288 checks on 500 random plans, of bytes and of the load. For all bounds together, 5 of
270 checks delivered everything at a `--load` above the limit. All five had limits below 0.04. There `--load` keeps a few
submissions, whereas the limit shrinks all of them.

Seven of the 17 margins are within 10%, and no bound can close the rest. In `campaign` at a load of 1.4, the orbiters withhold
credit at 57% to 74% of their stores, and the rovers overflow. So the line is now called the proved limit, and `check` says that
the margin is not measured.

## Only the actual contacts

The planned contacts' limit used to be shown unless the actual one differed by 10%. It is no bound for a run, and among the sensors it named
another source. Without it, the planned contacts need no solutions at scaled traffic. CPU seconds of all bounds, alternately on a loaded machine:

| Plan | Before | Now |
|---|---|---|
| `examples/relay` | 1.2, 1.1, 1.2 | 0.6, 0.5, 0.6 |
| `mars-relay`, 40 nodes | 12.6, 11.5, 10.6 | 7.9, 7.6, 6.7 |
| `campaign`, 60 days | 10.6, 9.8, 6.9 | 9.8, 9.2, 7.3 |
| `sensors`, 1,000 nodes | 2.8, 2.8, 2.4 | 2.2, 1.9, 1.5 |
| `constellation`, 1,000 nodes, 2 days | 20.9, 19.6, 17.1 | 15.4, 16.0, 11.9 |

## Wrong guesses

- Traffic without a route also fills its source, so the first version dropped the custody bound whenever another bound proved a greater loss.
  One command that expires in the conjunction then hid the limit. It is now dropped only below a load of 1.
- The smallest header was estimated at 75 B. The encoder gives 99 B, and a test now pins that.

## The limit as a value of `--load`

The five exceptions above were not the only ones. A backlog is not scaled, so a plan with a 9 MB backlog and a list
delivered everything above its limit. So did a list whose one urgent row was not among the repeated ones.
Only plans with a periodic flow and a limit above 1 had been solved again for scaled traffic.

| Option | Verdict |
|---|---|
| State a multiple of the sizes | True, but no command replays it. |
| Subtract one submission per flow and interval from each cut | A proof for periodic flows only; the sizes of a list's rows differ. Not built. |
| Never state a multiple below 1 | It is right and useful for most overloads. |
| Solve the traffic of a load 3% higher, and keep the multiple if the two agree (chosen) | See below. Plans with a list or an overload take one more solution. |

This is evidence at one load, and no proof for all higher ones. Random plans were replayed at 1.01, 1.15 and 1.6 times their limits.
Of 147 replays of lists and backlogs, one delivered everything, and none of 90 of periodic flows. Of 26 overloads, 11 got no multiple.

### Nested lists

That one list fitted at 7.1, with a limit of 7.03 that was confirmed at 7.24. `--load` chose evenly spaced rows anew for each load, and then
multiplied all sizes to match the bytes, so a higher load could put fewer bytes on a link.

| Option | Verdict |
|---|---|
| State the next whole multiple | It turns 1.05 into 2. It is no proof either: repeating one large row shrank all others. |
| Add 1 to the limit | A proof, since each row keeps more than the load less 1. As loose. |
| Solve each distinct selection above the limit | One solution per row |
| Add rows in one fixed order, and truncate the last (chosen) | Each list contains that of every lower load, so one solution at the stated load proves all higher ones. |

A secant search finds that load, from 1% above the limit of the sizes. Of 48 random plans, none fitted at 1, 1.01 or 1.04 times its limit,
and all got a multiple. The search took one to six solutions, and most often one.

Periodic flows of 2 to 25 submissions were then tried. One plan fitted at 1.01 times a limit that the load 3% higher had confirmed, so that load is now stated
unless both solutions agree. Of about 200 plans, one still fits at 1.05 times its limit of 1.51, because the higher load moves one of 8 submissions past the deciding pass.
The text now adds "if submission times stay the same" where that can happen: the stated multiple is never below the limit of the sizes, which is proved.
Scaling such a flow like a list would prove the limit for `--load`, but would submit its copies at the same times. Subtracting one submission
per flow and interval from each cut would too, as the custody bound does. Neither was built.

## A path through a node without transit

The linear program has one graph for all flows. A rover without `transit` that sends science and receives commands
had arcs in both directions, and so forwarded a lander's data. `check` then named `tgo->rover` at 0.194 times the traffic,
although 21 MB had no route and that link could carry none of it. Arrivals at such a node now end at a copy without outbound arcs. The
bound on that plan fell from 357 to 353 MB, and the 49 MB that it calls unroutable compare with 51 MB expired.

## The planned contacts

If the actual contacts are a part of the planned ones and admit all traffic, the planned bound is not solved. Whole commands, interpreted, alternately at
load averages of 50 to 90; the peaks depend on how the threads overlap:

| Plan | CPU seconds, 0.4.0 | Now | Peak MB, 0.4.0 | Now |
|---|---|---|---|---|
| `stress`, 1,000 nodes | 25.7, 25.8, 24.3 | 24.3, 21.4, 22.1 | 1,503, 1,259, 1,284 | 1,338, 1,548, 1,391 |
| `multihomed`, 1,000 nodes | 54.5 | 27.8 | 1,842 | 1,689 |
| `products` | 14.2 | 8.3 | 795 | 823 |

With the planned bound, `stress` took 23.5 to 35.0 s and 1,638 to 1,774 MB in six runs, against 24.2 to 31.4 s and 1,493 to 1,767 MB for 0.4.0.
