# What the fixes of 0.6.0 cost

`benchmarks/landing.py` with six hours of `mars-relay` (seed 504), on an idle machine with 32 cores. Three runs of each commit alternated.
The figures are median seconds, with the range.

| Workload | aabbd0fe (0.5.0) | 1c09ae34 | CPU seconds |
|---|---|---|---|
| Halcyon week, real payloads | 62.7 (62.0 to 64.9) | 67.4 (58.0 to 70.0) | 158, 167 |
| Halcyon week, virtual payloads | 5.4 (5.4 to 6.8) | 5.7 (5.2 to 7.1) | 26, 28 |
| `stress`, 6 h | 12.7 (12.4 to 14.6) | 13.0 (12.1 to 14.8) | 148, 155 |
| `mars-relay`, 6 h | 32.5 (30.9 to 34.6) | 33.3 (30.1 to 36.0) | 393, 408 |
| Total | 115.2 (111.0 to 118.7) | 119.4 (105.4 to 128.0) | |

The total is 3.6% higher. The later commit had both the fastest and the slowest run, so three runs neither show nor exclude a cost of that size.
Only the digest of `mars-relay` has changed, for a cause that was not traced. Every run delivered every byte.

Not measured: the later changes to the deadline samples, the additional message per commit and mirror of a paced run, and the further replays of
`tune`, `passes`, `report` and `--find-minimum`. Each bug's entry has its own cost.

## A slow period beside a silent mirror

One history check on five daemons (seed 2035306, commit 64c023c9, `--faults 100`) failed `mirror`: clients got 89 answers per second, against
296 before, and the limit is 40%. Three other runs began to write 5 s earlier, and I/O pressure rose from 19% to 37%. In a separate run, six
silent mirrors kept at least 71%, and the rate followed an unrelated file's sync latency: 345 per second at 1 ms, and 91 at 50 ms. That latency
was not measured during the failure, so the cause is inferred. All other promises held, as did all on one machine and on three daemons.
