# Placing nodes on hosts

## Problem

Two nodes in contact advance one lookahead (link delay plus `processing_delay`) per exchange of
horizons, and between hosts each exchange costs a network round trip. A 10-minute rover pass is
about 600 lookaheads; an hour of a 15-minute Earth link is 4. Counting cut links or cut contacts
would treat these alike, so the cost of a cut is its number of lookaheads.

## Options

`python benchmarks/placement.py`, on `stress` with 1,000 nodes and seed 1. Load is relative to an
equal share. Both columns come from the plan; neither is a measured run time.

| Hosts | Placement | Lookaheads cut | Two highest loads | Time |
|---|---|---|---|---|
| 4 | by load alone | 127.2 million | 1.00, 1.00 | 0.02 s |
| 4 | multilevel | 20.9 million | 1.14, 1.14 | 0.09 s |
| 8 | by load alone | 159.3 million | 1.84, 0.88 | 0.02 s |
| 8 | multilevel | 19.7 million | 1.84, 1.13 | 0.09 s |
| 16 | by load alone | 170.2 million | 3.68, 0.82 | 0.02 s |
| 16 | multilevel | 26.0 million | 3.68, 1.15 | 0.09 s |

Multilevel partitioning is used: label propagation under a load limit finds clusters, the clusters
are contracted and packed onto hosts, and each level is refined by the same propagation. It cuts six
to eight times fewer lookaheads, for 15% of imbalance. The baseline stays in the benchmark.

## What binds

The heaviest group, which is never split, has 23% of the estimated load. From five hosts on, its
host is the busiest whatever the placement. Splitting it would replace shared-memory synchronization
on some always-on links by one round trip per lookahead, and measured slower
([scale-out.md](scale-out.md)).

Spare hosts are more useful as unloaded mirrors of that group than as hosts of further nodes, so up to
two are reserved, as long as the others stay below 70% of the busiest host's estimated load.

The load estimate weighs contacts, submissions and node count 5:3:2. These weights are a guess and
were not fitted to measured CPU time.

## Forecast load and split groups

Placement by contact counts ignored where the traffic goes. Load now comes from the routers' sample
routes, and an estimate of the run time chooses among three groupings and among the fastest 1, 2, 4, ...
hosts. Its first version charged a round for each lookahead in which any cut link was open. It kept the
900 Mars nodes of `stress` on one host (350x), although the links between their regions are rare and
quiet. Rounds are now also limited by the event rate at the ends of the cut links. The constants and
the results are in [scale-out.md](scale-out.md).
