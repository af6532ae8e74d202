# Payload I/O behind the events

## Problem

With commits off the clock's path, three Halcyon days still took 31.5 s on an idle 32-core machine:
67 GB at 2.5 GB/s, where `benchmarks/disk_floor.py` measured 5.1 GB/s. No node was busy for even half
of the time, and their CPU times added up to 62 s. Coupled nodes run in turn, so each hop's receive,
write and verification was on the clock's path.

## Options

| Option | Verdict |
|---|---|
| Only the writes on a thread | Gained nothing before ([zero-copy.md](zero-copy.md)). The socket's buffer must be copied, and verification and forwarding wait for the write. |
| Verify the socket's buffer instead of reading the file back | Not built: it saves about 0.1 s/GB, but no longer verifies what is stored. |
| Bytes on their own sockets and threads (chosen) | The clock runs as with virtual payloads, until it is 256 MB ahead of a node's thread or 16 commits ahead of its disk. |

Generated payloads never affect an event, not even when they are damaged, which makes the last option
possible. One thread per node keeps the order of the events, so an extent is verified before it is
forwarded or committed. Each outbound stream needs a thread of its own: two nodes that send to each
other would otherwise both block. A broken stream is not repaired; its bytes are generated again,
as for any frame that is resent after a kill.

Runs with clients, captures, scripted crashes or several hosts keep the bytes in the frames, because
they need them at once or need the threads to end. So do runs with more than 32 nodes, where we
expect the cores to be busy anyway; that limit was not measured.

## Results

One run each, compiled, at a load average of 35 to 70, with the disk shared with other work:

| Work | Bytes in frames | On threads |
|---|---|---|
| Halcyon, 36 h, in tmpfs | 20.8 s | 15.9 s |
| Halcyon, 36 h, on disk (floor 7.3 s) | 20.3 s | 18.2 s; later 14.4 s |
| `hop-64kB-unshared`, 45,000 bundles | 9.9 s | 7.1 s |
| `hop-1kB-unshared`, 150,000 bundles | 14.3 s | 13.2 s |

On an idle machine, one run each; other commits lie between the two:

| Work | 61295a9 | 8fcbff9 |
|---|---|---|
| Halcyon, 3 days (floor 13.1 and 11.9 s) | 31.5 s | 28.8 s |
| `products`, 1 day, 15 GB stored | 22.9 s | 18.5 s |
| `hop-64kB-unshared`, per second | 9,652 | 11,233 |

Halcyon wrote about 4 GB/s once its files had stopped growing, against 2.5 GB/s before. But it spent
the first 14 s at about 1.5 GB/s, while they grew to 7 GB instead of 4.7 GB. The likely cause is this
VM's cost of touching new memory ([store-payloads.md](store-payloads.md)), which the floor excludes. A
smaller lead would shrink the files; it has not been tried. `products` kept the disk busy for only a
quarter of its time.

Twenty runs with five kills or disk faults each gave the summary of an undisturbed run.

## What did not help

The destination's main thread then waited 4.5 of 10 s for its commits, in a few long waits. We
expected two changes to close those gaps (`experiments/partial_commit_waits.patch`): waiting only for
the oldest commit, and starting writeback while the commit waits for the thread. The run took 15.1 s
against 14.0 s. Removing the frame log's writeback, which blocked each main thread for 2 to 3 s, only
moved the wait: 14.0 against 14.4 s.

A node slept in its futex without releasing the GIL, which stopped its commit thread too. That was
fixed at the same time, and is in both columns above; its own gain was not measured.
