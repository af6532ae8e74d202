# Time synchronization

## Problem

The 1,000-node target needs 1,150x under load. Plain null messages reached 1,000x on an idle
prototype, because always-on ground links and passes creep forward by one lookahead (1.15 s) per round.

## Designs

1. **Plain null messages.** Every promise depends on the recipient's own clock, so two idle neighbors
   creep. Not built again.
2. **Conditional horizons.** A promise excludes replies to the recipient's unacknowledged frames, which
   the recipient bounds itself. This is split horizon: exact on a forest of open links, with no creep,
   and it works across hosts. Around a cycle it still counts up one lookahead per message.
3. **Next-event-time exchange** in shared memory for the always-on groups, with design 2 elsewhere
   (chosen). A sender lowers the receiver's published time after it has written a frame, so no message
   counts are needed, and a killed member leaves a table that is still conservative.

One table for all 1,000 nodes was rejected on paper: passes need time-dependent latencies, and a static
matrix would put independent passes into lockstep.

Design 2 alone is design 3 with no groups: `journal/experiments/horizons_only.patch`.

`stress --nodes 1000 --days 0.1`, virtual payloads, alternating, with equal digests:

| Design | Whole run | Speed under traffic (one sample per run) |
|---|---|---|
| 2 alone | 73.7, 79.7 (cut off at 80), 68.2 s | 1,038x, 1,037x, 1,100x |
| 3 | 23.2, 19.1, 21.7 s | 864x, 1,364x, 1,084x |

Most of that gain is in the quiet day after the traffic: design 2 creeps at the same speed whether or
not there is work. The samples under traffic come from the first seconds and do not separate the two.
Over the full week design 3 holds about 1,600x; design 2 was not run for the week.

## The group lock

The first loaded 1,000-node run reached 970x with 75% of the cores idle and the busiest hub at 25% of a
core. We guessed at wake-up latency and at competition from the 900 Mars nodes. Whole command for
`stress --nodes 1000 --days 0.25`, virtual payloads, compiled, idle 32-core VM, two runs each:

| Variant | Seconds |
|---|---|
| Blocking `flock`, safe times computed under it | 44.2, 38.9 |
| Copy the table under the lock, compute outside | 35.5, 35.6 |
| And 100 non-blocking attempts before sleeping (kept) | 25.8, 27.8 |
| And `SCHED_IDLE` for nodes outside the group | 28.0, 25.2 |
| And the hubs spin / all 100 members spin | 28.2 / 28.9 |

Both guesses were wrong. The cost was a lock convoy: each handoff to a sleeping waiter took a wake-up of
about 60 µs for a critical section of a few. The last two variants were removed.

The attempts still took 4% of a station's CPU time on eight cores. The lock is now a robust POSIX mutex
in the shared file, which a killed holder also releases, and the whole exchange is one compiled call.

## Spinning with few nodes

With a core per node, polling before sleeping does help. Two Halcyon days, virtual payloads, compiled,
one run each: 7.4 s without, 6.2 s with 2 ms, 5.9 s with 30 ms. It is 5 ms, and only when the machine has
two cores per node. On a busy machine the effect was lost in the noise (10 to 20 s for all variants).

## Aligned timers

Aggregation and signal timers expire at multiples of their period, not a period after the first bundle.
Coupled nodes then work in the same few rounds and in parallel. This was designed in from the start, and
its own gain was not measured.

## Restart without a lease

The design proposed a durable lease on each node's clock. That costs an fsync whenever an idle node
advances. Instead a node restarts at its last commit, and each neighbor's greeting carries the earliest
frame time that it can accept. Reliving an interval is harmless, because nothing that carries a promise
had left the process unsynced.

## A causality bug

A member could exchange twice before reading its sockets, and the second exchange withdrew the time of a
frame that was still unread. It showed in 1 of 25 random networks and in the first Halcyon hour. It was
found at once because a frame in a node's past is a fatal error rather than a dropped frame.

## One scheduler per host

Everything above describes the first release; its horizons and groups have been deleted. Plans by other
authors ran at 41x to 396x with 1,000 nodes, because cycles of intermittent links fell outside the
groups and crept one lookahead per message. The "one table for all" that was rejected on paper is now the
design, with time-dependent latencies: a label-correcting search over the open contacts and the next
thousand to open.

| Who computes safe times | Verdict |
|---|---|
| Each node, under one lock | Rejected on paper: the search takes far longer than the interval between reports in a burst. |
| A barrier per lookahead | Rejected on paper: every step would wait for the slowest of all nodes, even an unconnected one. |
| A coordinator process, with one report and one grant per node in shared memory (chosen) | No lock, and no state that a successor cannot rebuild. |

Report acknowledgments, a fifth of all events, cause no output, so they wake nobody.

### Roofline

A week in 300 s allows 0.45 ms per plan second. In-process and compiled, with 1,000 nodes, on a loaded
machine:

| Family | Events per plan second | CPU per plan second, over 32 cores | Slowest node of each second |
|---|---|---|---|
| `constellation` | 183 | 0.39 ms | 1.03 ms |
| `mars-relay` | 132 | 0.35 ms | 1.81 ms |
| `multihomed` | 132 | 0.30 ms | 0.99 ms |

In 4 of every 30 seconds, 150 to 400 nodes work. In the others about 35 do, and wait for one route
search. Received bundles are therefore now routed at the aggregation tick, and spare cores build cost
tables ahead of time. Their separate gains were not measured.

We had guessed 30 µs per wake-up. It is 250 µs, of which the protocol takes half, receiving 14%, sending
7%, sleeping 8% and commits 10%. The top functions are the allocator and dictionary lookups: a process
that wakes every 15 ms finds nothing in its caches.

### Variants

`benchmarks/synchronization.py`, `multihomed`, virtual payloads.

| Variant | Without | With | Method |
|---|---|---|---|
| Wake the next nodes early, to poll (`experiments/announced_wakeups.patch`) | 732x, 929x, 841x | 829x, 826x, 438x | 1,000 nodes, 32 quiet cores, alternating |
| Pin each node to a core | 400x | 381x | 250 nodes, 8 cores, one run |
| `malloc` with huge pages for all objects | 731x | 494x | The same |
| No polling at all | 616x | 429x | The same |
| Poll with `sched_yield`, beside idle-priority busy loops | 1,040x | 276x | The same |

None was kept. One configuration ranged from 400x to 1,040x between VMs, so only the last row is certain:
a yield gives away a whole time slice. Processes now poll without yielding, and only while the machine
has idle cores. Collapsing the whole heap of every third node into huge pages saved those nodes about 4%
of their CPU time, for five times the memory.

With a `processing_delay` of 10 ms, a 250-node constellation runs at 188x instead of 631x.

### Mistakes

- The futex wait held the interpreter lock, so a store's thread ran only while its node was awake.
  Every test passed, because no frame waits for a commit.
- Each node iterated over all flows of the plan, and so copied 5 MB of pages for their reference counts.
