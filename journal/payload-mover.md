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
expect the cores to be busy anyway. On 150 nodes the threads [cost a quarter more CPU time](payload-costs.md#one-path).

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

## Calls without the GIL

A `products` week has about half a million frames with bytes. The threads made several system calls for each,
and after every call waited for the GIL, which the node's main thread held. With the threads' work discarded,
two days took 15 s instead of 34 s; without syncs they still took 33 s. So neither the main threads nor the disk bound.

The main thread now encodes the calls, and a Numba kernel runs all that are queued. It returns to Python only at a
failure. An outbound stream waits in the same kernel for the other thread's count of calls. That replaced the joining
of operations and the gathering of small ranges. On an eight-core VM, alternately, 36 hours of `products`:

| Calls from | Wall time, s | CPU time, s |
|---|---|---|
| Python | 38.1, 32.4, 33.3 | 105, 94, 97 |
| The kernel | 31.4, 30.5, 32.9 | 88, 91, 95 |

We had expected twice the speed. The larger cause was [the return of free extents](store-payloads.md#returning-free-extents).

These did not help, in one run each on that VM, where equal runs took from 26 to 46 s:

| Variant | Halcyon, 3 days | `products`, 2 days |
|---|---|---|
| None | 30.4 s; 26.5 s and 8 GB of disk | 33.7 s; 30.6 s and 10 GB |
| Threads sleep 3 ms when idle, to take larger batches | | 37.9 s |
| Writeback after every 8 MB | 33.4 s | |
| Four times the lead and unsynced commits, no extents returned | 46.2 s and 24 GB | 34.1 s and 22 GB |
| A quarter of both, no extents returned | 27.8 s and 6 GB | Lost to the host's load |

A larger lead makes every node retain more released bytes, whose pages are new. A smaller one nearly halves
Halcyon's disk use; the host was too noisy to show what it costs, so the limits are unchanged.
