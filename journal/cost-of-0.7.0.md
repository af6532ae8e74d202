# The speed of ordinary runs in 0.7.0

`benchmarks/landing.py` with six hours of `mars-relay` (seed 504), on an idle 32-core machine with profile-guided builds. The commits alternated, 25340c81 first.
Each row had one digest, and delivered everything. Later commits changed only paced restarts, cancellations and documents.

| Wall seconds | 25340c81 | 9b9110bd | Ratio of the medians |
|---|---|---|---|
| Halcyon week, real payloads | 59.4, 58.6, 60.4 | 63.3, 64.4, 67.6 | 1.08 |
| Halcyon week, virtual payloads | 5.5, 5.3, 5.4 | 6.0, 4.9, 5.8 | 1.07 |
| `stress`, 6 h | 12.3, 12.4, 12.7 | 12.2, 11.2, 12.1 | 0.98 |
| `mars-relay`, 6 h | 33.2, 29.9, 30.6 | 32.0, 33.8, 30.8 | 1.05 |
| Total | 110.4, 106.3, 109.2 | 113.5, 114.3, 116.2 | 1.05 |

**The real Halcyon week is 8% slower, and the cause is not established.** The machine's CPU time is equal (1.006), and the slowest run waited least for its virtual cores.

- The [earlier sync requests and their slower polls](payloads-on-many-nodes.md) apply to nine nodes too. Two days showed no loss when they were merged.
- The order may matter. The second commit was the slower one in the [previous comparison](cost-of-0.6.0.md) as well: code close to 25340c81 took 67.4 s as the second, and 59.4 s here as the first, on another machine.
