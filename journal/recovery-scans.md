# Reading a host's replicas before its nodes start

## Problem

`check_disk` and the proposal of an epoch need the history of every replica. [They decoded all logs](bugs/recovery-scans-logs.md), in one thread of each daemon:
`check_disk` three times in a row, and a proposal twice. At 1,000 paced nodes on three eight-core machines, aabbd0fe spent 37 to 78 s and 17 to 25 s on that.

## Where the time went

The first guess was the decoding of frames. A profile of one host's 300 replicas, after a minute of `generate stress` at 60x, showed otherwise for young logs:

| Part | Seconds, of 0.75 under cProfile |
|---|---|
| Searching 1.3 MB of reserved space per log for the salt, byte by byte | 0.23 |
| Reading the logs | 0.15 |
| Checksums and decoding of 52 frames per log | 0.08 |
| Paths, watermarks, identities and guards | 0.29 |

Decoding dominates later: 4 ms for a log of 2,000 frames. In the live daemons of that run, on four saturated cores, a reading with 0.6 s of CPU time took about 1.7 s.

**The limit.** A log with one damaged byte anywhere counts as empty, which decides whether a store has a read quorum. Equal decisions therefore need every byte read once. At about
3 GB/s per core, 1,000 logs of 1.3 to 3 MB take 0.4 to 1 s of CPU time, or 0.1 to 0.25 s on four cores. A segment ends after 1 to 8 MiB and two snapshots, so this does not grow with the run's length.

## Options

| Option | Result |
|---|---|
| Read only the tail, or ask the running node | Misses damage in the middle of a log, so a proposal would accept a store that its node then refuses. Rejected on paper. |
| Cache the result by inode and ctime | Useless for running nodes, and after a reboot. Rejected on paper. |
| Skip reserved space with `SEEK_HOLE` | Helps only until both files have been recycled, and would trust the file system's holes with confirmed frames. Rejected on paper. |
| Skip `check_disk` unless the daemon has restarted | A disk can be restored under a running daemon. Rejected on paper. |
| **Search only the first byte of each sector** | Chosen: no frame starts elsewhere. |
| **A summary whose checksum covers the log's prefix** | Chosen. The writer hashes what it writes. A reader hashes the same range, and decodes fewer than 32 frames. A mismatch falls back to the full decode, so no decision can differ. |
| **New interpreters, one per core** | Chosen. Their imports take 0.06 s, since `replica_files` avoids `host_state` (0.3 s, with NumPy). A failed worker's part is read by the caller. |
| **`check_disk` reads its own host again only if the first reading shows a rollback** | Chosen. Running nodes only gain frames. |

## Measurements

`python -m benchmarks.replica_scan`: seconds for one reading of 1,000 replicas, on four cores of a machine with a load of 30 to 200. Ranges are of three alternating runs; the other figures are of one.

| Version | 50 frames, cached | Not cached | 2,000 frames, cached | Not cached |
|---|---|---|---|---|
| 0.6.0 | 1.9 to 2.1 | 3.5 to 9.3 | 9.7 to 14.3 | 15.0 to 16.6 |
| All changes | 0.55 to 0.71 | 1.1 to 1.7 | 0.59 to 0.99 | 1.9 to 2.1 |
| The same on one core | 1.25 | 4.3 | 1.4 | 3.4 |
| The same without summaries, as for an earlier release | 0.64 | 1.3 | 1.6 | 2.4 |

So at 2,000 frames, the summary saves 4 s of CPU time (6.1 to 2.2 s), and the workers halve the wall time. At 50 frames, the search saves 0.6 s of CPU time, and the summary nothing.
`check_disk` and a proposal each need two readings in a row. What binds now is the copy from the page cache, or the disk, and about 40 small file operations per node.

With 300 nodes on four cores, a rebooted daemon started its supervisor after 1.7 to 3.3 s instead of 4.9 to 6.6 s (one run each, sampled every 1.6 s).

**A wrong guess:** that reconnecting nodes explain, through the GIL, why the three machines were several times slower than this benchmark. Threads that used 60% of a core
slowed 0.6.0's cached reading by at most 35%. That factor remains unexplained.

**Not changed.** A node or mirror that opens its replica still decodes its active segment, whose records it needs, and verifies its ledger archive and client payloads. Those two grow with
the run, but they are what detects damage before a node serves, and each process reads only its own.

## A reboot beside a silent mirror host

Five hosts, a `failover_timeout` of 10 s, one mirror host paused, and the nodes' host rebooted: clients were served after 37.7 s. (On three hosts, no majority is left that did not restart, so the run needs `resume`.)

| Seconds | Phase |
|---|---|
| 1.5 | The daemon starts |
| 9 | It waits 3 s for the silent host in each of three rounds: the statuses, the votes and `check_disk` |
| 2 | The supervisor starts |
| 22 | The nodes, whose stores are unverified, wait for the silent mirror without reporting it, so no failover is due |
| 3 | The failover |

With [the report fixed](bugs/recovering-node-hides-awaited-mirror.md), it took 22.7 and 20.0 s (at loads of 150 to 220), so it does not reliably meet the target of 20 s. The three rounds still wait:
ending `check_disk` at a majority would skip a slow host that has the only evidence of a restore. Running the first two at once would save 3 s, and was not tried.

## Slow starts on an overloaded machine

In a history check with seven nodes on four shared cores, a supervisor usually forked its first child after 1.0 to 1.6 s. Four of 27 starts took 6.7 to 8.0 s, with 2.9 to 5.3 s of CPU time instead
of 0.9 s for the same imports, and 1.2 to 2.7 s in the run queue. An earlier run of that seed (6501), beside the replica model, failed `client-alive`: three starts of 10 to 12 s in one minute exceeded the
clients' limit of 66 s without an answer. So the supervisor's start probably explains the [slow failovers](bugs/open-history-check-failures.md) of small runs; their logs take milliseconds to read.
