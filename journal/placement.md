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

## One host first

Halcyon with three hosts offered was 1.2 to 1.4 times slower than on a fixed host. The estimate had
also aged: it gave 62 s for a virtual Halcyon week that took 8 s, and 50 s for a `stress` plan that took 20 s.

Whole commands on three eight-core VMs, with virtual payloads; the 1,000-node plans have three hours of
traffic and seed 932. Each is one run, and runs of one configuration differ by 15%. Digests were equal.

| Plan | One host | Spread | Nodes per host |
|---|---|---|---|
| Halcyon week, cut at the Earth links by force | 6.1 to 9.3 s | 19.4, 20.6 s, beside a compilation | 5, 4 |
| `constellation` | 71.1 s | 74.2 s | 440, 431, 129 |
| `mars-relay` | 45.0 s | 39.8 s | 978, 22 |
| `multihomed` | 37.7 s | 32.2 s | 1,000: the same host |
| `stress` | 19.5 s | 16.5 s | 528, 290, 182 |

No gain exceeds the noise, so a run that fits one host now stays there. The search over 1, 2, 4, ... hosts and
its two thresholds are deleted. The estimate only chooses the grouping of a run that fits no host or has a
stated `weight`. Not measured: plans of 2,000 to 10,000 nodes that fit one large host, and large plans with real
payloads. They may be faster with a `weight`.

Which host was the second question. Three alternating runs each, in seconds:

| Rule | Plan | One host offered | Three offered |
|---|---|---|---|
| Highest measured speed; the others stay in the layout | Halcyon week, virtual | 11.3, 11.6, 10.0 | 12.2, 16.4, 9.7 |
| | `multihomed` (the same host was chosen) | 32.0, 28.8, 35.3 | 35.6, 33.8, 34.1 |

We had guessed that the measured core speed fails only where the disk binds. It also fails with virtual payloads:
VMs that measured 0.6 and 1.1 both took 8 to 9 s, and one VM measured 0.96, 0.59 and 0.39 in succession. Unused
hosts also received the input and an export request, so a lost one would have stalled the run.
The rule is therefore **the first host in the file that fits**, and an unmirrored run's layout contains only
that host. Appending hosts to the file cannot change such a run.

With that rule, alternating, in seconds; digests were equal and every byte was delivered:

| Plan | One host offered | Three offered |
|---|---|---|
| Halcyon day, real | 14.8, 13.7, 15.7 | 15.7, 13.7, 14.1 |
| Halcyon week, virtual | 10.9, 7.8, 8.0 | 10.5, 8.4, 9.5 |
| `multihomed` | 30.5, 32.0, 36.3 | 35.5, 35.3, 32.4 |
| The same, with three hosts first | 33.9, 32.8, 34.6 | 34.2, 33.4, 31.2 |
