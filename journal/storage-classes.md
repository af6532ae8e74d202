# Storage classes

[One storage rule](storage-rule.md) has replaced the division and lending described here.

## Problem

"Admit while there is space, then [exchange](storage-deadlock.md) one bundle per round trip" was live but
had no throughput. A 60-node `crossing` ring delivered 23% and two opposing backlogs on a line 1.5%, where
a static split of the stores delivers everything. A held expedited bundle never collected enough space,
because small bulk bundles took each freed kilobyte.

## Why classes cannot deadlock

A class is a destination and a priority (and a lifetime range, which changes nothing here). Assume that
the next hops toward one destination form no cycle for each priority, that destinations consume what
arrives, and that each node keeps a floor of one bundle for each class that passes it.

Take any state with a bundle, and a class of the highest priority present. Follow its next hops from a
node that has such a bundle. The path is finite, so some node has a bundle of the class while its next hop
has none, or is the destination. That hop's floor is free, and no higher priority holds the bundle back.
So a transfer is possible. Each transfer shortens a path, so without new submissions the network drains.

`verification/storage_model.py` checks this on 286,288 states. It finds a deadlock without floors, with one
class for both priorities, and when submissions may take other classes' floors.

## Why eviction could not be deleted

The product does let submissions take floors, because a source must accept a file of 85% of its store. We
wanted to delete all of the exchange, and found two cases that no admission rule solves:

- An 85 kB submission in a 96 kB store leaves 11 kB. Fragments of f bytes cost 85 kB x 256 / f in overhead,
  so k floors need at least 2 sqrt(21.8e6 k) bytes: 9.3 kB for one, 13.2 kB for two. A relay that is also such
  a source cannot keep a floor per direction. The congested fault generator draws these networks.
- A 100 kB destination has 67 kB of a bulk submission when a 70 kB expedited one appears at its neighbor.
  Priority forbids the last bulk fragment, and the expedited submission does not fit. Only moving the bulk
  fragments back resolves that.

| Option, on paper only | Why not |
|---|---|
| Refuse submissions that exceed their class | Opposing retried submissions would never be accepted |
| The destination grants reassembly space first, as in the ARPANET | An end-to-end round trip per submission; needs a return path; fails the first case |
| Hand fragments to the application one by one | Reassembly would use storage outside the budget; fails the first case |

So one module, `eviction.py`, replaces the exchange, its queue, the deadlock detector and the seniority
order. It keeps their ideas: one bundle of headroom, a total order, and the offer of duplicates without a
reservation. Without that offer, seeds 382 and 61,006 of the congested generator deadlock. The destination's
promoted submission and its propagation are gone, as they contradict priority. Eviction no longer carries
ordinary congestion: the tests of opposing backlogs assert that it never starts.

## Division and lending

Bulk p99 latency over the reference's p99, on six `crossing` plans (seeds 1 to 6, 14 or 16 nodes, 0.25 days,
no quotas). Lifetimes end near 4.

| Design | Best | Worst |
|---|---|---|
| Shares by the square root of the need, no loans | 0.51 | 1.31 |
| Backlogs lend each other 3/4 of their unused guarantees, up to twice their own | 0.42 | 1.10 |
| The same with equal shares | 0.51 | 1.47 |
| The same with shares proportional to the need | 0.40 | 1.08 |
| All classes lend, up to 30% of the store, and requests include the upstream backlog | 0.30 | 3% delivered |
| The same with floors, and no early lending if two backlogs are forecast | 0.30 | 0.69 |

Opposing backlogs occupy a relay at different times, so a static split leaves it half empty; that is what
loans gain. The fifth row broke the rule that the model had just verified: one class held 85% of a relay
whose neighbor was full of the opposite class. Fragments of 16 kB gained 5% and took 2.4 times the CPU time.

Idle guarantees first cost much on overloaded two-way plans with long delays (MB delivered):

| Design | Seed 27 | Seed 33 | Seed 21 |
|---|---|---|---|
| First come, first served (f0a6cc7) | 4,604 | 4,913 | 3,633 |
| A destination's share goes to its most urgent class | 3,343 | | |
| Shares by class, limited by what the next contacts carry | 4,206 | 4,494 | 3,558 |
| All classes lend | 4,588 | 4,756 | 3,657 |
| All classes lend, without a limit | 4,788 | 4,894 | 3,656 |
| No guarantees | 4,864 | 4,928 | 3,655 |
| Chosen: floors, loans up to half the store, none from much shorter-lived classes | 4,733 | 4,860 | 3,613 |

We suspected the space kept for held expedited bundles. Removing it changed nothing.

## Other corrections

- **Reserves for inactive flows.** With stores of twice a feasible schedule's peak, one plan in four lost a
  submission to reserves for the plan's largest submissions. They are now at most 1/16 each, only a
  destination reserves for reassembly, and a source's first submission may use all free storage.
- **Shifting guarantees** made a node decline bundles that it had advertised credit for. Credit now stays valid.
- **Requests without a forecast** were as small as the neighbor's own share, which kept that share small: 281
  of 800 bundles arrived. Passing the upstream backlog on did not help (253) until a class below its guarantee
  could also use the reserve (800).
- **Credit on a long link** limited a relay that forwards at once to one store per round trip, because the
  requests kept it in force. It now ends there when the class has more space than it uses.
- **Rerouting all held bundles** at every pass is quadratic in a backlog. Only the first eight are tried, and
  more only while some leave.
