# Route search and cache

[hop-costs.md](hop-costs.md) describes the search that replaced the one below.

**Problem.** A node routes every run of bundles that it stores. At 1,000 nodes the plan has
1.2 million contacts, and 1,000 processes cannot each build a graph of them.

Timings are from `benchmarks/route_search.py` on a 32-core VM with a load average of 30-40.

## Taken from contact graph routing

- From SABR and ION: earliest arrival, then fewest hops; volume per priority; the first hop's
  backlog less what earlier contacts carry; overbooking; rerouting at a contact's end.
- From A-SABR: a search over nodes with a few non-dominated labels, the bundle's size checked in the
  search, and search, volume model and cache as separate parts.
- Not taken: Yen's route lists. ION stops at 100 routes, which a backlog of days can exhaust. Our
  `sabr` finds the best candidate directly, so it is probably a stronger baseline than ION.

## Search

Merging adjacent contacts leaves 1,278 windows of Halcyon's 12,666 contacts, and 300,498 of the
stress plan's 1,205,140. The tables take 20-35 ms and are shared. Bookings stay in Python objects,
and only those that have delayed a route are passed to the kernel, so a router is built in 4-8 µs.

| Kernel (two alternating runs of three repeats) | Halcyon | 1,000 nodes, to Earth | to Mars |
|---|---|---|---|
| Dijkstra on (arrival, hops) labels | 3.9-5.6 µs | 66-84 µs | 651-843 µs |
| With a last-hop lookahead (chosen) | 3.7-8.0 µs | 32-51 µs | 285-352 µs |

That missed the goal of 100 µs toward Mars: from the ground, every station and relay is reached
before the asset's next pass.

### Hop limit and backward proof

Nearly all of that work only proves that no long route is earlier. The search now first allows one
hop more than the topology requires, which a breadth-first search from the destination turns into
pruning. A backward search then shows that no route arrives a nanosecond sooner; it is small,
because few nodes can still catch an earlier pass. If it fails, the unlimited search runs. Routes and
digests are unchanged, and a router needs one more array of 8 bytes per node.

| Toward Mars, 1,000 nodes, interpreted | µs |
|---|---|
| Unlimited | 310-339 |
| No extra hop (74% of first results are not optimal) | 172-229 |
| One extra hop (0.4% are not) | 55-56 |
| Two extra hops | 106-113 |
| Three extra hops | 183-189 |
| One extra hop, a separate breadth-first kernel, no iteration (chosen) | 40-51 |

The four middle rows raised the limit iteratively and pruned with the backward search's deadlines
(`experiments/iterative_hop_limits.patch`). Between random nodes, that took 503-563 µs against
251-269 µs unlimited, because each failed proof covered the network. The chosen proof stops after
128 labels. Random pairs still take about 300 µs, as without it; at 300 nodes they rose from 79-96 to
115-126 µs. At 100 nodes nothing was gained, so plans with under 1,000 links use no limit, nor do
destinations with a link that is open for half of the plan.

Compiled, in three alternating runs of three repeats: 201-272 µs before and 32-39 µs after, and 46-51
µs on a seed that was not profiled. Toward Earth: 22-39 µs before and 21-31 µs after. The two new
kernels add about a third to the search's one-time compilation.

## Cache

A hit costs 0.7-1.3 µs compiled with mypyc, and 5.5-8 µs interpreted.

1. Reuse while the arrival is within 5 s of the searched one. That is provably near optimal, but on
   an open path the arrival slips with the clock: 100 stress nodes made 82,158 searches for 164,557
   decisions. A route whose latency has not grown is now also reused for 15 minutes.
2. Wrong guess: that 5 s from optimal is harmless. During a burst, three ground stations each cached
   a two-hop detour, which stayed within 5 s forever, and together the detours formed a loop. Two of
   48 Halcyon runs never delivered some bundles. A detour now expires when the queue that caused it
   has drained, and a bundle with 12 transfers bypasses the cache. All 48 runs then delivered all.

## Loops

- Allowing the previous hop whenever it was fastest made a relay with a short backlog return bundles
  to a sender whose own backlog was hours long. The gain must now exceed 2 hours.
- Damping by custody depth alone delayed a once-looping command at every later hop until it expired.
  A hold is now at most a quarter of the route's slack. It also reports its route's arrival: when it
  looked like "no route", an interrupted block was not rerouted and expired (Halcyon seed 23).
- Only one station knows that its contact is silent, so the others sent diverted commands back. A
  diversion is now taken only if its nodes' own routes do not return.
