# Searches that explored other planets

**Problem.** A 1,000-node `solar-system` week had never been run. Its first hours replay at 370x on 8 cores. From
the fifth on, it fell to 30-100x for hours at a time, on all three seeds tried (101-103), and 2.3 days took 1,675 s.
Profiles of the first hours had shown nothing. One ground station was busy, almost entirely in the search kernel.

The station had a backlog for a thin uplink to Jupiter. A cost table knows no backlog, so its bound was 3,000 to
8,000 s below the cost of the best route. That is 10 to 25 hop costs, and A* expanded every label within them. Of
6,900 labels in one search, 5,950 were on Mars. Larger tables would not help, because the gap is the backlog.

## Options

One search in 50 was recorded on seed 101 and repeated offline. CPU seconds of all searches, scaled to the whole
sample period; the machine's noise is about a third. The rows are cumulative.

| A label is dropped if it can improve on | Hours 0-5.6 | Of that, station to Jupiter asset | Hours 25-29 | Of that, the same |
|---|---|---|---|---|
| (never) | 48 | 27 | 256 | 162 |
| No exit of its region (kept) | 16-25 | 3.0-4.1 | | |
| Or no neighbor of its node (kept) | 13-18 | 1.7-2.0 | 25 | 11 |
| Or no entry of the destination's region (kept) | | | 15 | 4.4 |

An exit is a node outside a region that has a link from it, and an entry one that has a link to it. Testing the
neighbors when a label is created, instead of when it is expanded, gained less. The workspace also grew from 4,096
labels to 32,768, because a search that filled it started again. Encoding 35 restrictions takes 3.7 µs instead of 11.4.

Replay speed from hour 0.5 to hour 4 of seed 103, which was not used to develop the rules. 16 cores of a loaded VM,
alternating, with only the kernel's file exchanged, and equal digests:

| No pruning | Exits and neighbors | And entries |
|---|---|---|
| 187x, 197x, 239x | 561x, 539x, 596x | 738x (one run) |

## Ties

Wrong guess: that dropping dominated labels changes no route. Two labels can be equal in all four columns of their
order, as when two ground paths with equal hop counts wait for the same uplink. The layout of the heap then decides,
and pruning changes that layout. The first two rules chose the other of two such routes in 2 of 41,655 recorded searches,
and the entry rule in 1 of 20,924. Each build is deterministic, but a plan's digest can differ between builds.

All figures here precede a third kept rule, for the *gateways* of a label's region: the senders of its outbound links.
The patch applies on top of that rule, and their combination was not timed.

## What bound next

Seed 102 still fell to 70-150x on 8 cores, for up to three plan hours at a time. That was not profiled. On seed
103, with the entry rule, stations plan many classes again in one event, and events above 4 ms are over a third of the
critical path. The kernel takes roughly 40% of such a station's time, now mostly in the destination's own region, and
`WindowLoad.find_idle_time`, which is linear in the bookings of the uplink, 10%. Only fewer plans would gain much:
see [slow-events.md](slow-events.md#plans-behind-a-thin-uplink).

## Later attempts on the kernel, all rejected

The searches of each plan second's slowest node, in hours 2 and 3, were repeated offline: 20,637 on `constellation`
(seed 922) and 59,865 on `solar-system` (seed 103). On an eight-core VM they take 120-160 µs and 52-70 µs, for 325 and
172 labels. Runs of the same code differ by 15%.

| Attempt | Result |
|---|---|
| A second bound: the destination's next passes, plus static hop distances to their senders | 323 and 135 labels, and no faster. Every terminal has a link to most satellites at some time. |
| A discount of a quarter of the hop cost, not a sixteenth | 317 and 171 labels, and 3% more hops on `constellation` |
| No cost estimate for a window whose receiver is dominated | Within the noise |
| Interpolation search in a node's windows | Within the noise on `constellation` |
| Constant rates, to bound the cost of cache misses in the "windows" table | About a tenth on `constellation` |
| The heap in an array of its own, with its keys (`experiments/keyed_heap.patch`) | 13-20% as a prototype; as built, 125-132 µs against 126-141, and 57-58 against 52-54 |

Wrong guess: that cache misses dominate. A `constellation` search makes 5,400 heap comparisons, reads 11,400 table
entries and scans 650 windows, and no part is most of its time.
