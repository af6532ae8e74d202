# Fixed-width records

## Problem

Headers and store records were `msgspec` structures, whose fields compiled code reads through generic
calls. To avoid an object per record, recovery parsed MessagePack with hand-written Numba kernels. Memory
grew by 0.75 GB per plan day at 1,000 nodes. All figures are from compiled builds, on four cores of a busy VM.

## Records

`Header`, `Hold` and `Location` are native classes that the collector does not track. The journal writes
64-bit words to one buffer, and a commit point only notes the buffer's size.

| Choice | Reason |
|---|---|
| A release names its stream, offset and length, not its header | 48 bytes instead of 152 |
| Node indexes have 16 bits | A header also travels in frames and frame logs: 96 bytes instead of 128 |
| Named values stay in MessagePack, as one map per commit | Their names vary in length, and their numbers need 65 bits. A value that changes often is written once per commit. |
| A version 1 commit is recognized by its first byte, and converted when read | A resumed store needs no rewrite, and may have both versions in one segment |

For a million client bundles, building the index and the columns took 0.77, 1.06 and 1.30 CPU seconds
before, and takes 0.35, 0.41 and 0.70. A snapshot of them took 0.30 to 0.45 s, and takes 0.40 to 0.47. The
cost is size: their records grew from 89 to 221 MiB. A whole restart was not measured again.

## Interleaved flows

We expected the records to be most of a bundle's cost. By themselves, they took 300,000 listed bundles of
1 kB only from 22.0 to 20.9 CPU seconds (one run each, under `perf`). The profile of the source then showed:

- Each release checked a weak reference per bundle of every closed block, a fifth of its samples.
- The collector traversed the backlog, 14%. Nodes of a small run now collect more rarely.
- Four flows alternate in a block, so each bundle had its own location, pin and `sendfile`. A block now
  has one range per flow, and a frame of small ranges takes one read per flow and one write.

Together, these took the source's main thread from 4,518 to 2,388 samples, the destination's from 2,157 to
1,441, and the run from 19.5 to 12.5 s. A bundle that is delivered before the next commit point no longer gets
a location record. Freeing its extent at once would be faster, but its bytes would never be synced.

Whole commands, alternately. The new build also has the native frames, which were written at the same time.

| Run | Wall seconds before | After | CPU seconds before | After |
|---|---|---|---|---|
| One hop, 300,000 of 1 kB | 17.1, 21.1, 18.5 | 8.7, 9.1, 10.0 | 28.1, 33.1, 29.8 | 16.3, 16.2, 18.1 |
| One hop, 30,000 of 64 kB | 4.3, 5.0, 6.2 | 6.0, 4.5, 6.5 | 7.0, 7.9, 9.0 | 9.6, 7.1, 8.2 |
| A `products` day, virtual | 14.5, 14.7, 14.8 | 12.2, 14.9, 15.0 | 33.1, 32.5, 31.7 | 27.8, 31.3, 30.3 |

So only small bundles gain. The profile of `ccsds-mars` is flat, over frames and wake-ups. In a `products` day
with real payloads, two thirds of the two busiest threads' samples are the kernel initializing new pages.

## Memory

We expected a leak. In a 30-node `multihomed` run, the reachable objects of three sampled nodes grew by 0.1 MB
between hour 6 and day 3. The malloc arena of the store's writer thread grew from 0.47 to 2.0 MB per node, nearly
all of it free: starting a segment decoded the whole old one and joined its ledger rows, and glibc keeps that peak.
Segments grow with the ledger, up to 8 MiB, so the peak grew with plan time. Chunks of at most 64 KiB left 1.6 MB.
A store by itself, with 4,000 commits of 12 kB, went from 1.9 to 0.5 MB. Decoding one frame at a time gained nothing
there (0.55 MB), and was dropped. What keeps the other 1.1 MB in a node is unknown.

## The writer thread

With 250 nodes, a log frame costs the thread 480 µs and 3.9 time slices. Periodic commits are limited to 250 a
second per host, so they take 0.12 cores. Omitting the unread notification of an unpaced run left 460 µs and 3.8
slices, which is within the noise.
