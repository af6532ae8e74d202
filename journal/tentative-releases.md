# Tentative releases

**Problem.** In an unpaced run, a custody signal precedes the sync of the copy that it confirms. 6f98f70 kept the
[custody order](bugs/release-before-sync.md) with a queue: each signal began a commit, which waited for the sync of the
signal's source. Opposing flows then need one sync per alternation of their signals, and the waits form chains across nodes.
On an idle 32-core machine, six hours of 1,000-node `multihomed` took 121 s against 31 to 39 s at 8896c97, and `stress` 41 s against 13 to 17 s.

## Design

A release to a next hop is written at once, with its plan time. Each commit has a *confirmed time*, up to which the neighbors
have synced, and a reader skips later releases. No sync waits for another node's, so a node needs one per period.

| Part | Rule |
|---|---|
| Extents | They are freed after the commit that confirms their release. Before it, a reader would find a record without its bytes. |
| Snapshots | One that would omit an unconfirmed copy is encoded at once but kept in memory, while the log continues. Once confirmed, it is written with the commits since. |
| A bundle that returns | Its new hold and location overwrite the old ones, whose release the reader skips. |
| A scripted crash | Its successor applies all releases, since it must agree with the ledger. Outside a replay, the node first waits for its neighbors' syncs, which wait for nothing. |
| A replay | It starts from the confirmed time of its store, and follows the neighbors' syncs. It never waits. The queue had to give up the order when it was full. |
| A close, or the end of a fast-forward | All releases are confirmed first, so a paced node never recovers a tentative one. |

The [exception](../docs/promises.md#custody) for a node that is being recomputed remains. The first snapshot after a checkpoint's restore
is not deferred, and a store that a restart replaces counts as confirmed up to its time.

Rejected on paper:

- **Unconfirmed copies as records in the snapshot.** Every release would have to keep its hold and its locations in memory,
  for the few that a snapshot meets. Locations of listed flows are also removed in batches, later than their releases.
- **Reading the previous log segment while a snapshot is unconfirmed.** Every reader, and the mirror's copy, would need both files.
- **Skipping all drops of unconfirmed commits,** which needs no time per release. A bundle that is delivered on arrival has no location,
  so the reader would find a copy without bytes.
- **Holding back the ledger's `RELEASE` rows too.** No recovery reads custody from them, and it would be a queue again.

## A limit on retained space

It was a wrong guess that the limit of 16 unsynced commits would bound the disk. The queue had also paused a node at 256 MB,
and without it two days of Halcyon took up to twice the space. A node now pauses while more than 256 MB of released
extents are not yet reusable. The limit grows with the commit period, so that it is a rate, and 1,000 nodes have 10 GB each.

Peak size of all payload files, and wall time, in two alternating runs:

| | Two days of Halcyon | A chain of four nodes, 42 days |
|---|---|---|
| The queue | 5.1, 4.9 GB; 45, 27 s | 443, 537 MB; 34, 28 s |
| Tentative releases, no limit | 10.1, 7.3 GB; 64, 20 s | 710, 708 MB; 30, 26 s |
| 256 MB (chosen) | 4.1, 4.0 GB; 42, 35 s | 474, 471 MB; 32, 34 s |
| 128 MB | 3.6, 3.5 GB; 42, 29 s | 539, 569 MB; 34, 32 s |

The machine had a load of 60 to 130 on 32 cores, so the times do not show what the limit costs. Extents are retired in commits
of up to 64 MB, and 128 MB gained little.

## Gain

| | The queue | Tentative releases |
|---|---|---|
| Three nodes with opposing flows, 40 ms per sync, simulated wall time | 1,785 ms | 255 ms |
| Their commits | 30, 42, 30 | 6, 5, 6 |
| Three hours of 1,000-node `multihomed`, virtual payloads, alternating, at a load of 66 to 149 | 64, 71 s | 30, 58 s |

The first two rows are deterministic (`tests/emulator/test_tentative_releases.py`). All digests are unchanged.

The rest of the slowdown since 8896c97 is in the protocol core. In-process, where there is no node loop and no disk, the same 731,000 events of
`multihomed` took 26.1 to 26.3 s of CPU time at 8896c97 and 31.8 to 32.7 s at c035798. In a profile, two thirds of the difference are in the
interpreter's dictionaries and allocator, and CBOR encoding has seven times the samples. That points to `Custodian.get_entry_holding`, which measures
the header of every new holding where it used the size in the entry.

On an idle 32-core machine, compiled, with six hours of traffic on 1,000 nodes. Each row is one alternating series, in wall seconds.

| Plan (seed) | 8896c97 | With the queue | Tentative releases |
|---|---|---|---|
| `multihomed` (101) | 30.9, 39.3, 33.5 | 120.0, 121.3, 123.9 | |
| The same; only this change (d59241b) | 34.9, 35.0, 41.8 | | 44.3, 45.7, 40.8 |
| The same, with [cheaper events](event-cost.md) (5440251) | 33.2, 49.5, 35.5, 28.2 | | 36.3, 38.5, 31.5, 29.9 |
| `stress` (101) | 13.4, 17.1, 14.8 | 41.0, 40.9, 42.9 | |
| The same; only this change (d59241b) | 17.9, 16.3, 21.5 | | 16.7, 21.0, 18.1 |
| `stress` (102), with cheaper events (91b115f) | | 42.7, 41.1, 39.9 | 14.6, 15.6, 14.9 |

Runs of one build differ with the time for which the virtual machine waited for its host's cores, by up to 250 CPU seconds.
A Halcyon week with real payloads took 57.3, 61.1 and 62.6 s with the limit on retained space, against 59.3, 53.6 and 59.2 s with the queue.

## Tests

One test runs the real loops in turn on simulated disks, and reads all stores after every sync. Another kills real processes at a random
plan time, and reads only the synced content of their files. The first fails if snapshots are not deferred, or if extents
are freed before the confirmation. All cases of both fail if releases are confirmed at once.

A trace of a chain's system calls showed 0 of 7,880 copies leaving a store's records before the next hop's sync. Of their `RELEASE` rows in the ledger,
6,362 were synced earlier, so a check of the order must read the records.

The first loop scenario had no loops: on a long plan, a relay that misses a pass waits for its next one. Its passes are now three times as far apart,
and the tests assert that a bundle returned.
