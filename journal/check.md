# `check` at 1,000 nodes

## Reachability

`check` made about 15 route searches per flow, and the suite's plans have 10,000 flows. Two families took
over 300 s.

One backward search per destination now gives every node's last departure. That answers exactly, for
all flows, which submissions have a route, and whether reports and signals can return. Lifetimes are
tested with forward searches that all flows of a source share: a submission cannot arrive before one
that was made earlier, so a search at any earlier time gives a sound bound. A search takes 0.6 to 7 ms;
eight threads share them. The kernel is separate from the routers', so it needs no routing tables, and
a policy costs a link mask instead of a copy of the contacts.

Under the profiler, on `mars-relay` with seed 1:

| Step | Seconds |
|---|---|
| The whole command, after the new searches | 36 |
| Of which `choose_vertices` | 11.4 |
| Of which flows | 10.3; 5.2 with threads and half the sample |

The wrong guess was the maximum flow, which took 1.6 s. `choose_vertices` was slow because it called
`np.unique`, which hashes since NumPy 2.3, on three million times in every round. It now sorts once.

## Load bound

Fixed factors gave "between 1 and 2 times". Bisection to 3% would need eight solutions per group. Each
minimum cut gives the exact multiple that it admits, so the solver tries 3% below that until nothing is
cut: 7 to 12 solutions in all on three families, for three groups each.

## Silent, yet nothing arrives

Of 600 random plans of two to five nodes, 143 passed every static test with a bound of 100%. Sixteen of
them delivered nothing. The bounds ignore headers, repairs and store-and-forward airtime, and a rule for
each would repeat the protocol badly. `check` now replays each flow's first submission instead. It warns
of all 16, and of none of the other 127.

## Within the bound, yet lost

"At most 10 MB of 10 MB can be delivered", with no warning, reads as a promise. Of 300 plans of
`make_random_relay_scenario`, 19 had that output and lost data, 15 of them over a tenth.

| Option | Verdict |
|---|---|
| Subtract the storage reserves in the bound | Rejected on paper: a node can lend them, so it would no longer be a bound |
| Replay all traffic if it is small, and otherwise say that the bound proves no delivery (chosen) | Warns of all 19, and of none of the 85 that deliver everything. A median of 0.04 CPU seconds, at most 0.6. |

## First command after installation

A first `run` of the example took 14.7 s, and a later one 3.2 s; the difference is Numba's compiler.

| Option | Result |
|---|---|
| Compile in `make install` | Misses `pip install` |
| Interpret the kernels on small plans | Not built: two execution modes, and the kernels use intrinsics |
| Ship Numba's cache in the wheel | 1.8, 2.0 and 3.2 s for `init`, `check` and `run`, the same as later commands |

Numba identifies a source file by its content, so its cache survives installation. It is also keyed by
processor and Numba version; a wheel that was built elsewhere compiles at first use, as before. These
figures are from a loaded machine, without mypyc.

## Memory and disk

[resource-estimates](resource-estimates.md) replaces the model of this and the next two sections.

The old estimate was a constant per node plus six hours of traffic, twice. It omitted ledgers, audit
workers and the input. The constants in `preflight.py` are fitted to a dozen runs of 2 to 100 nodes, with
memory as the peak sum of all processes' proportional set sizes.

A wrong guess was that payload disk follows latency. On a 100-node relay plan, nine tenths of the bytes
can arrive in 22 minutes, yet the stores took 16 hours of traffic, because each keeps the space of its
own peak. So the model multiplies latency by 20, up to the old six hours.

These runs were not used for the fit. All but the last have real payloads.

| Plan | Memory, MB: estimated | Measured | Disk, MB: estimated | Measured |
|---|---|---|---|---|
| `constellation`, 150 nodes, 6 h, seed 211 | 1,546 | 2,097 | 2,028 | 1,607 |
| `crossing`, 12 nodes, 2 d, seed 212 | 754 | 449 | 553 | 460 |
| `solar-system`, 40 nodes, 12 h, seed 213 | 554 | 664 | 621 | 518 |
| `products`, 0.3 d, seed 214 | 372 | 425 | 121 | 83 |
| `timer-storm` | 208 | 360 | 576 | 877 |
| Halcyon's contacts for a year, sparse traffic | 620 | 672 | 43 | 164 |

The last row missed the contact tables of the input; that term was added afterwards.

## Memory per neighbor

A 1,000-node `constellation` week peaked at 36 GB, twice the estimate. It has 399,000 pairs of a node and a
neighbor, and `multihomed` 5,000. The estimate attributes the whole difference to them, at 45 kB each. That is a
fit to one run, not a measurement of a neighbor's state.

After the changes in [node-memory](node-memory.md), two days of `multihomed` peaked at 13.4 GB and of `constellation` at
19.3 GB; the estimates are now 13.4 and 21.9 GB. The second took 18 kB per pair, with half of the neighbors met. The
constant is 25 kB, which is a guess for a week.

## Hops in the disk estimate

The estimate counted the fewest links of the whole plan. In a constellation nearly all pairs meet at some time, so it
expected 1.4 hops where bundles took 8.1. It now counts only links that open before the earliest arrival. The bytes per
transfer were refitted to these 1,000-node weeks, from 450 to 300.

| Peak disk, GB | `stress` | `solar-system` | `mars-relay` | `constellation` | `multihomed` |
|---|---|---|---|---|---|
| Measured | 9 | 24 | 23 | 41 | 29 |
| Estimate before | 21 | 31 | 26 | 12 | 30 |
| Estimate now | 18 | 29 | 24 | 45 | 30 |
