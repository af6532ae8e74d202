# Hop costs, cost tables and bookings

**Problem.** `balanced` minimized the arrival time alone. On a 1,000-node plan with two parents per
node, bundles took 24 hops where 4 do, a third revisited a node, and the search took two thirds of the
busiest nodes' CPU time. Random small plans lost bundles although a schedule existed.

Timings are CPU times on a 32-core VM with a load average of 20-100; compare only within a table.
"The four plans" are the suite's 1,000-node weeks with seed 1.

## Cost per hop

A static rank toward the destination was rejected on paper: in a constellation every satellite has a
link to every terminal at some time, and a data mule reverses any fixed order. The chosen rank is the
least `arrival + hop cost * hops` from a node at a time. It falls by the hop cost at each hop.

Mean hops, and p99 latency in seconds, of 500 planned routes without queues:

| Hop cost | mars-relay | constellation | multihomed | solar-system |
|---|---|---|---|---|
| Reference scheduler's hops | 4.54 | 12.48 | 3.92 | 5.92 |
| 0 | 5.00, 4,247 | 9.51, 4,001 | 6.14, 1,477 | 6.72, 6,280 |
| 60 s | 4.96, 4,247 | 8.74, 4,036 | 5.38, 1,477 | 6.38, 6,280 |
| 300 s (chosen maximum) | 4.86, 4,313 | 6.75, 4,258 | 4.28, 1,646 | 5.97, 6,280 |
| 600 s | 4.76, 5,143 | 5.11, 5,591 | 3.80, 2,116 | 5.71, 6,280 |

Wrong guess: that 15% of the typical latency would do. It gave 80 s on `multihomed`, where most routes
are open at once but long. The default is now half.

Projecting 30 s of aggregation per hop was rejected: a bundle would skip a pass that it can reach, and
wait hours. A decision instead carries a flush deadline, and aggregation uses only the route's slack.

## Guiding the search

| Guide | Build | Search |
|---|---|---|
| None | | 76-890 µs |
| Complete cost profiles per destination and hour, in the order of their floors | 6 ms on `solar-system`; sampling 10,000 routes took over 2 minutes on the others | |
| The same, with labels deferred until they are needed, and no reference counting in Numba | 3.5-20 ms, 160-470 kB | 38-74 µs |
| Only the last 1 hop, and one lower bound for all longer routes | 0.1-0.2 ms | 14-450 µs |
| Last 3 hops | 0.3-1.8 ms | 11-220 µs |
| Last 5 hops | 1-9 ms | 9-84 µs |

The first and third rows time searches from the source, the last three from every hop. Wrong guess:
that complete tables would cost about 2 ms. Nearly every node is a destination, so they would have
taken 2,500 CPU seconds a week. A table now gains hops until its size matches its forecast traffic.

- One bound for all distant nodes is as low as the best-connected node's, so a search flooded its
  planet while it waited for a trunk pass. A bound per low-delay region cut the searches above 200 µs
  on `solar-system` from 11.6 to 0.9 s per plan hour.
- At 10,000 nodes, a region had thousands of open inbound windows, and a table took 200 ms. A limit on
  the work then left no usable table. The windows between two regions are now merged.
- Object handling then exceeded the kernel: each miss created and booked a window object per hop.
  With light routes and the region bounds, the interpreted median fell from 42-69 to 10-18 µs.
- Numba keys its cache on the content of the kernel's own file. A stale inlined callee gave plausible,
  fast and wrong routes for two rounds of measurements, until the benchmark compared their costs.

## Plans with a feasible schedule

`verification/feasible_plans.py`. Its first draft was itself infeasible: it ignored repair round trips,
and mixed priorities that its schedule did not respect. Both were corrected, which is in the table.

| Step | Unlimited stores | Stores of twice the peak |
|---|---|---|
| Hop costs and route-sized fragments | | 116 of 200 |
| The schedule reserves repair round trips | 185 of 200 | |
| No quotas for a few submissions per flow; a hop at a pass's end costs double | 189 of 200 | |
| One priority per plan | 296 of 300 | |
| Fragile connections need a fallback (no gain alone) | 489 of 500 | |
| Busy periods on later hops, blocks limited by slack, and a timer margin per repair in the schedule | 494 of 500 | 282 of 300 |
| Relay storage bookings, and storage classes that lend their guarantees | | 591 of 600 |
| A lossy long-delay hop's fallback starts after its next window; new seeds 2000-2999 | | 991 of 1,000 |
| Stores lend more than half; new seeds 3000-3999 | | 992 of 1,000 |
| No detour that arrives at the expiry; new seeds 5000-5999 | | 984 of 1,000 |

**The target of 995 is missed.** Nine of the last 16 failures are refusals by a source. Of the eight
before: in four, a source refused a submission of about half its
store while other bundles took 37-50% of it. In one, a relay gave no credit for the last of 123
fragments. In one, a route through a 5 kB relay was projected at the link's rate, not at one store per
round trip. In one, a repair on a 300 s link needed two further passes. In the last, a detour from a
fragile connection arrived at the expiry, which is now refused.

A later window used to be filled from its start, even if the bundles could reach it only near its end.
That was the main overbooking. The second was that bundles with early deadlines were booked at the next
priority, and only once they were late, so they did not see each other.

## Quotas

Quotas applied whenever relays were over half used. On `crossing` they raised the bulk p99 from 61,504
to 83,260 s and made four times as many decisions. They now need a plan in which twice the traffic does
not fit. That test first ignored custody round trips, and a small relay behind a 300 s link delivered 54
bundles instead of at least 280.

A bundle used to be held until its quota's contact. In the flow, waiting costs the same at every node,
so on three plans of other shapes, sources filled up and refused submissions, or fragments were released
just in time for their last downlink and missed it. Without holds those plans deliver everything, and no
family of 60 congested plans lost anything (0.00 to +0.13 points), because credit now protects the
relays. The holds are deleted. Three further plans with submissions of many fragments lost 1.2-2.2% with
quotas and 0-2.0% without, so such traffic gets none.

On the six worst tight-storage plans of seeds 3000-3119:

| Change | Delivered bytes |
|---|---|
| Signals in the schedule wait 10 minutes for a direct contact, as nodes now do, not 4 hours (kept) | 0 to +4.5% |
| No small blocks where a repair is costly (kept: custody of intact bundles replaces them) | within 0.1% |
| No margin on signals, a lower optimality limit, or 400 time intervals (rejected) | within 0.4% |

## Revisits

- A detour's loop check was cached regardless of the bundle's source, and bundles circled for 20
  minutes. It is now cached per source and previous hop.
- Two nodes whose next hops were both silent diverted bundles to each other. Requiring a gain that
  grows with the bundle's depth was rejected: on five `constellation` plans it raised the revisits in
  three, once from 0.59% to 1.15%. A node now stops diverting once a diverted bundle has come back.
- What remains follows failed passes: the next pass is often at the node before. Avoiding that revisit
  would mean skipping the pass.
