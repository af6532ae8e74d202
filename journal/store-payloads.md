# Payload I/O

## Problem

The Halcyon week writes, syncs and reads 158 GB, 42 GB of it at one node. A block arrives as a few
unaligned pieces, and lost segments fill its holes later. Figures are from a 32-core VM that ran
other work at the same time.

## Options

`experiments/store_payload_io.py`: 1 MB extents, each read back once, with a sync per eight. GB/s
in two runs. The `O_DIRECT` rows write whole aligned extents, which flatters them.

| Method | Fresh, 1 writer | Fresh, 6 | Recycled, 1 | Recycled, 6 |
|---|---|---|---|---|
| Append | 1.06, 1.16 | 0.92, 1.15 | | |
| `fallocate` | 1.21, 1.27 | 2.21, 1.88 | 1.58, 1.42 | 2.44, 2.80 |
| plus `sync_file_range` after each write (chosen) | 1.56, 1.38 | 1.90, 2.16 | 2.15, 2.48 | 3.08, 3.03 |
| `O_DIRECT` | 1.13, 0.88 | 1.16, 0.78 | 1.31, 1.42 | 0.93, 0.90 |
| `O_DIRECT` from huge pages | 1.49, 1.28 | 1.52, 1.52 | 1.75, 1.55 | 1.68, 1.68 |

`O_DIRECT` from huge pages needs less CPU (0.13 against 0.34 s/GB), but every read then goes to
the disk, and the caller waits for each transfer.

On a real Halcyon day (`lighttime run --duration 1d`, alternating, load average 15-20):

| | Wall time, s | Payload sync time at the busiest node, s |
|---|---|---|
| Early writeback of pieces from 128 KiB | 21.8, 25.7, 24.6 | 1.5, 2.6, 2.4 |
| None | 32.8, 26.8, 33.2 | 7.3, 4.5, 7.5 |

Early writeback of the small pieces too gained nothing measurable: 36.3, 24.1 and 22.4 s against
34.5, 29.4 and 21.0 s, at a load average of 22-37.

## A wrong guess

Appending 1 GB sometimes ran at 0.27 GB/s and sometimes at 2.7, which looked like a file system
effect. It was memory. This VM returns free pages to its hypervisor within seconds, and touching
such pages costs 3.5-4.9 s/GB against 0.1 s/GB, for anonymous memory as for the page cache. Reuse
therefore saves more than metadata writes. The allocator takes the best fit among ranges that still
have storage before it grows the file, and keeps 1 GiB of them. Other reuse orders were not timed:
in the Halcyon week each node's live extents peak at 0.32-0.77 GB, and its file grows to only
0.4-0.8 GB, so there is little left to gain.

## Result

`benchmarks/store_throughput.py`, three runs: 1.27-1.47 GB/s for one store and 2.70-2.77 GB/s for
nine, which puts the week's disk floor at 58 s.

The first complete week took 155 s at a load average of 15. The busiest node spent 16 s writing,
6 s reading and, on its commit thread, 12 s syncing; in a profile it was idle for over 60% of the
time. Disabling all syncs and writeback took a day from 21.0-34.5 s to 15.2-21.9 s, and virtual
payloads took 7.6-16.1 s. What binds is the time that nodes wait for each other, not disk bandwidth.
Returning free extents at the end costs 2.6 s on this disk, which is mounted with `discard`, and
shrinks the nine stores from 5.7 GB to a few MB each.

## Listed submissions

With a placement per submission in one sorted list, 300,000 submissions of 1 kB over one hop took
26.5 s, against 11.0 s with virtual payloads; `memmove` had a fifth of the samples. A dict gave 16.8
against 8.1 s. Now a listed flow's payloads are addressed as one byte stream, so consecutive
submissions share a placement and an extent: 13.3 against 11.4 s. Each pair is one run at a load
average of 30 to 60, and the core changed between them, so only the differences mean something.

Since the clock no longer waits for commits, generated payloads get no early writeback: it had blocked
the busiest node for 0.9 s of a 13.0 s run, which took 10.8 s without it (one run each).

## Returning free extents

The limit of 1 GiB of spare storage, or a 32nd of the free space, suited Halcyon's even backlog. That of
`products` swings by gigabytes. Timing the calls of one week, on an eight-core VM with 24 GB free, showed that the
files grew by 54 GB in all. The main threads, whose times add up, also spent 43 s punching holes.

| Spare storage | Wall time | Growth of the files | Peak disk |
|---|---|---|---|
| At most a 32nd of the free space | 135 s | 54 GB | About 9 GB |
| Unlimited | 81 s | 18 GB | 18 GB |

Those are single runs, and the VM was faster during the second. A store now keeps up to half of the free space
beyond 256 MiB. An idle node also checks that limit, or it could keep what a busy one needs. Punching the holes
at the end takes 2 to 5 s on that disk, which is mounted with `discard`.
