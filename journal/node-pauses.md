# Pauses of single nodes

**Problem.** A 1,000-node week takes 0.6 ms per plan second, so all nodes wait for any one that pauses for a millisecond. The profiles are flat,
and [earlier traces](slow-events.md) were made in-process, with the garbage collector off and stores in memory.

**Method.** A throwaway patch recorded each step above 0.25 ms on node processes: its thread's CPU time by phase, collections, kernels and page faults.
The *slowest path* sums the slowest node of each plan second. Compiled builds, seed 301, eight cores of an EPYC VM at load averages of 70 to 130.
That closed the slots and inflates all times, so **only ratios count, and no wall time was measured.** Every change keeps the digests.

| Slowest path of `mars-relay`, plan hours 2 to 5; both runs at once | All, s per plan hour | Collections | Searches | Cost tables | Page faults |
|---|---|---|---|---|---|
| Before | 5.61 | 0.52 | 1.14 | 0.10 | 52,000 |
| The first two changes below | 5.14 | 0.05 | 1.11 | 0.10 | 46,000 |

| Change | Cause | Its own gain |
|---|---|---|
| A collection that finds little garbage multiplies the threshold by 16 | A hub's backlog fluctuates by more than the 4,000 objects of the threshold. Six hubs collected 266 times, for up to 60 ms, and found nothing. | 8% of that path. Collections were 5% of it on `constellation`. |
| The first prefetcher moves the shared cost tables to huge pages | Each node faulted on the 180 to 256 MB, and had its own page tables for them | 3% of the search time, and a fifth of the faults. 0.12 GB of page tables after three plan hours; a node of `constellation` maps 0.36 MB of them in all. |
| The 128 nodes with the highest forecast load keep up to 4 MB of freed memory | A commit of 8,192 rows mapped a buffer of 786 kB | On `multihomed`, by node in one run: 0.33 instead of 0.92 ms per commit, and 3.5 instead of 4.6 ms in the store's thread. 1 MB per node; all 500 satellites would take 0.5 GB. |
| A small cost table's workspace comes from `malloc` | Up to 4,000 faults in an event that builds distant tables | Not measured; at most 1% |
| The heap of labels has unsigned indexes and a constant row width | Numba checks each signed index for wraparound | 5% of the searches above 60 µs, repeated offline on both families |
| A search clears only the nodes that it has visited | It cleared 16 B per node, in no cache | Not measured |
| The checksums of the ledgers are verified during the audit's joins | They were serial | 0.4 s per GB of ledgers, from a profile |

We had believed that events leave [up to 2 MB of cycles](node-memory.md). The only garbage in these runs was the `ctypes.CDLL` that each `malloc_trim` created.
Collections still cannot be turned off, because plugins and clients may leave cycles. A node with scripted crashes keeps the low threshold: its dead
incarnations are in the oldest generation, so young collections find nothing.

Shared memory gets huge pages from `MADV_COLLAPSE` even where `shmem_enabled` is `never`. That takes 0.7 s, which is why it is not done before the forks.

| Rejected | Result |
|---|---|
| No wraparound checks in the whole search, by patching Numba | About 13%, of which the heap has 5%. It would depend on Numba's internals. |
| A branch-free scan of a table's entries | No gain |
| Auditing all nodes during the replay, not 128 | On paper: at most 20 s on `constellation`, for 1 GB and the slots of the auditing cores |

**What binds.** On that path of `mars-relay`, the protocol's flat profile has 56%, searches 22%, and reading and sending 17%. Start-up has no part above 15%.
