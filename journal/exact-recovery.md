# Exact recovery

[Global checkpoints](global-checkpoints.md) have replaced the frame logs and per-node recomputation of this entry.

## Problem

One SIGKILL changed a replay's result. Halcyon with 2 h lifetimes delivered 166,703 bundles, and four
runs with one kill each 163,426 to 167,582. A killed node restarted from its store, as a real one
would, so the lab's failure became part of the mission.

Without clients, a node's state is a function of the input and of the frames that it has received.

## Options

1. **Restart the whole run.** No cost without a failure, and the whole run with one. It remains the
   limit of the chosen design, when one machine loses all its disks.
2. **Logs at the sender.** Rejected on paper. A leaf's recovery would scan its hub's whole log, and
   an uncompressed append per message would be on the critical path.
3. **Logs at the receiver, with retention at the sender** (chosen). A node compresses and writes
   64 kB at a time, and publishes the plan time to which its log is complete. Senders keep later
   messages in memory. A sender that dies too rebuilds them in its own replay, so no combination of
   failures needs an agreed time. Frames carry sequence numbers, because their grouping into messages
   differs between incarnations.
4. **Coordinated checkpoints of pickled nodes** (`experiments/serialized_checkpoints.py`, in-process
   only). For 24 `multihomed` nodes after 4 plan hours, on a loaded machine:

   | Build | Replay from 0 | Write a checkpoint | Restore it |
   |---|---|---|---|
   | Interpreted | 6.5 s | 0.43 s, 3.0 MB | 0.29 s |
   | Compiled | 1.3 s | 0.60 s, 3.1 MB | `TypeError` |

   So a checkpoint costs as much as two plan hours of compiled replay, which would be affordable
   daily. But mypyc classes cannot be unpickled unless each is marked, the experiment skips views,
   arrays and the ledger writer, and every plugin would have to be picklable. A lost host's checkpoint
   could not come from another host either, since nothing from the network is unpickled.
5. **Forked checkpoints** (chosen first, on top of 3). A sleeping fork is exact for any object graph. It
   costs the pages that change, so only nodes above a CPU time threshold have one. It does not survive
   a power loss.
6. **Checkpoints on disk** replaced 5; see [the last section](#checkpoints-on-disk). The sections before it
   describe 5.

## Recovery times

`benchmarks/recovery.py`, compiled, one eight-core VM, at 85% to 95% of the traffic; one run each.

| Failure | Halcyon week, virtual | Halcyon week, real | `multihomed` week, 250 nodes, virtual |
|---|---|---|---|
| Busiest node | 1.4 s | 2.5 s | 1.3 s |
| The same, with its checkpoint | 1.6 s | 2.8 s | 28 s |
| All processes and the shared memory | 2.7 s | 6.6 s | 317 s |
| Frame logs | 15 MB | 17 MB | 949 MB |

A replay moves no payload bytes and wakes nobody, so Halcyon gains little from checkpoints. A large run
is bound by protocol CPU time, and replaying all its nodes takes over half as long as running them did.
**The target of 60 s is therefore missed for a power loss.** Only checkpoints on disk would meet it.

On four VMs, six hours of 250 `multihomed` nodes with real payloads had a 6 s partition, power losses
on two hosts, and one host destroyed at two thirds of the traffic. The digest was that of an
in-process run. Plan time advanced again 10 to 20 s after `resume`.

## A week of 1,000 nodes

One run of `multihomed`, seed 811, compiled, with virtual payloads. The nodes had 22 cores, which they
shared with other work at a load average of up to 470.

| Quantity | Measured | `check`'s estimate |
|---|---|---|
| Whole command | 1,170 s; 11,041 CPU seconds | |
| Export and audit of 304 million records | 36 s | |
| Delivered | all 10,004,445 bundles | |
| Stall after a SIGKILL of the busiest node on day 5.2 | 14.9 s | |
| Peak PSS of all processes | 15.6 GB, and 0.6 GB of page tables | 9.8 GB |
| Peak disk | 24.5 GB in the export; 16.4 GB before, of which 3.7 GB were frame logs | 14.4 GB |

Both estimates are too low. Memory grew by about 0.75 GB per plan day, checkpoints included.

## Cost without a failure

A throwaway patch made frame logs and retention no-ops, and no checkpoint was taken. Both variants used
one compiled build, virtual payloads and four cores of an overloaded machine, alternately. The figures
are seconds of the whole command, and the digests were equal.

| Plan | CPU, on | CPU, off | Wall, on | Wall, off |
|---|---|---|---|---|
| Halcyon week, seed 813 | 35, 35, 40 | 40, 41, 48 | 29, 33, 38 | 39, 38, 40 |
| `multihomed` day, 100 nodes, seed 812 | 213, 216, 194 | 189, 201, 175 | 106, 105, 99 | 85, 88, 90 |
| Halcyon again, 8 cores, load average 8 to 16 | 37, 40, 39 | 31, 36, 34 | 13, 14, 14 | 11, 14, 13 |
| `multihomed` again, 12 cores, load average 9 to 38 | 147, 144, 183 | 162, 153, 222 | 26, 27, 34 | 32, 27, 47 |

**The target of under 10% is not shown.** Halcyon's CPU time was 15% lower with logs in the first series,
and 13% higher in the second. With 100 nodes it was 10% higher in the first, and 6% to 18% lower in
the second. So the noise is as large as the effect. A profile of 250 nodes suggested under 6%.

## Commits

Nothing is recovered from the store of an unpaced run, except at a scripted crash, so frames need not
wait for syncs. The rule that no copy leaves a disk before the next is synced still holds.

Tickets on custody signals were the first idea. But one log holds both acceptances and releases, so
holding a release back would hold back the acceptances after it, and neighbors would take turns at
one sync per signal period. Instead the release record is written at once, and only what destroys data
waits: the reuse of an extent or of a log segment. That needs one time per node and nothing in a frame.

## Mistakes

- The first design wiped a restarted node's store. A mirror, under `--fast-forward`, would have
  restored the old one, and a checkpoint needs the old ledger. Keeping the ledger and skipping its
  rows turned out better: comparing their hashes checks determinism at every recovery.
- A replay that ended during a scripted downtime regenerated no payloads, because the agent had not
  recovered its bundles yet. The next hop repaired them, so the digest was right. The check found it
  only because it compares the whole summary, and only after 210 clean runs without scripted crashes.
- A coordinator did not write log chunks whose end time was 0, so a host that reconnected early missed
  frames. It showed at once, because a gap in the sequence numbers is a fatal error.
- A new coordinator sent rounds with reports that its nodes had written for its predecessor, before they
  had resent the frames that died with it. Another host then ran past one of those frames, in 1 of
  about 300 runs. A frame in a node's past is a fatal error too.
- The randomized check stopped injecting faults once the nodes were told to close, which hid three
  defects. It now injects one more at that point.
  - A coordinator that started after its nodes had closed waited for their reports, and never connected.
    It now connects at once, and has its host recomputed only if another host is not closing yet.
  - The end of the plan and `stop` were the same request, so a host that restarted without its logs
    closed early. The request now says which it is.
  - Ledgers could be exported while a restarted host rewrote its stores. The launcher now compares the
    nodes' statuses before and after the export.
- Writes waited on a full disk, but `mkdir`, `open` and `rename` did not.
- The ledger comparison included `REPAIR` rows, which are not recomputed.

## Stores that were trusted

Independent checks found four ways to fail a run or to change its digest, all of one kind: only a
node's start allowed for a store that is not the one that it wrote. A checkpoint's takeover, a scripted
crash's successor, a fast-forward and the export now check too, and restart the node or its host.

A checkpoint was also forked while commits awaited the writer thread, so its store could be behind it
without any disk fault. Keeping the unsynced rows in the checkpoint would take up to 11 MB per node.
The node now waits for one sync before it forks. The period counts the main thread's CPU time only,
since a replay moves no payloads.

## Faults that the next 573 randomized runs found

| Runs | Result | Cause |
|---|---|---|
| 150 | One failed with a gap in the frames; one logged a frame in a node's past | A new coordinator began its generation before its socket existed, so a node could skip its resend. A 0.3 s sleep there reproduced it. |
| | Three logged `BrokenPipeError` | Audit workers of a killed launcher |
| 216 | One had another digest | See below |
| 207 | All equal | |

The second result was visible only because logged exceptions now fail a run's check.

### A node that ran past a frame

Seed 2072 ran a ten-node `crossing` plan with scripted crashes on two hosts. Just after a node had
restarted on one host, and as a node's files were erased, a node of the other host ran past 16 frames from
it. It emitted four frames that its next incarnation did not, and their receiver kept them. The audit
failed with `link.untransmitted`. A later fault erased that host's logs.

A round between hosts had carried the restarted node's event time before its coordinator had resent a
lost frame, which would have cut a burst short. Rounds now wait until all nodes of the host have resent.

Pausing neighbors did not reproduce this in 240 faults, because the frame must come from another host.
What did was to let the coordinator take reports for another 100 ms after a node joins, and to pause
nodes for 150 ms before killing them. The old code then ran past a frame three times in 96 kills.

With that fix, 6 of 27 runs of 60 such kills still failed. A trace of the coordinator showed the same node
killed twice: it reported without its lost frames, and died before they could be resent, so they were
never posted. They are now posted even if the connection fails. All of 16 runs then passed.

The 207 equal runs precede this last fix and the late binding of routes. Another 30 followed the late
binding, and 18 both.

## What binds at 1,000 nodes

The figures are in `docs/performance.md`. A node whose checkpoint survives is back within 24 s. Every
other recovery starts at plan time 0:

- **One node's serial replay.** The busiest node had used 141 CPU seconds, and replayed in 108 s. No
  number of cores brings a replay from 0 under 60 s.
- **Cost tables, probably.** With 250 nodes, replaying all took 35% of the live CPU time, and a fifth of
  that was Numba kernels. With 1,000 nodes it was unfinished after 300 s on 32 cores, and a host of 42 nodes
  took three times as long as its busiest node would alone. The shared cache holds about three
  epochs, and replaying nodes are at different plan times. Replaying in lockstep was not built, since
  the first limit remains.
- **A lost disk** needs the host's nodes to run again under their coordinator, at about 470x. It ran at 9x
  at first: the coordinator scanned the week's retained frames four times a second.

Only checkpoints on disk would meet 60 s. `experiments/compiled_checkpoints.py` shows that compiled nodes
can be pickled after all, by calling mypyc's private allocator through ctypes. For 250 nodes that took
40 ms and 90 kB per node, and 20 ms to restore; the restored nodes were not run. It is not in the
product. It leaves out 37 views and arrays per node, depends on mypyc's object layout, and would need synced
frame logs and picklable plugins. It also cannot help a lost disk, because nothing from the network is
unpickled.

## Cost without a failure, on an idle machine

`experiments/recovery_off.patch` removes frame logs, retention, ledger hashes and checkpoints. Halcyon shows
no cost. At 1,000 nodes two series gave 10.4% and 9.9% in wall time, and 9% and 6% in CPU time, so **under
10% is not shown there**. The VM's host delayed more of the runs with logs. The two least delayed pairs of
the second series differ by 2% and 10%. A profile of 250 nodes finds about 3% in that code, of which zstd
is a third.

`check`'s estimate for the week was 9.8 GB of memory and 19.8 GB of disk, against 17.5 and 30 GB. It lacked
the export, during which stores, frame logs and Parquet files coexist, and memory that grows with the
traffic. Checkpoints are a quarter of that growth.

## Checkpoints on disk

All figures are from compiled builds on eight-core VMs, with `multihomed` and virtual payloads, unless stated.

### Restoring compiled objects

`mypyc_attr(serializable=True)` is the supported way, but it needs a decorator on each of some 150 classes, and
switches off the analysis that lets compiled code read attributes unchecked. It was not timed. `__getstate__` and
`__setstate__` exist on every compiled class already, so only allocation is missing. mypyc's own
`object.__new__` finds the allocator as the first entry of `tp_methods`, by name. `state_pickle.py` does the same
through ctypes, and checks the name. If a later mypyc changes that, a test fails and nodes replay from 0.

The other obstacles were smaller than the prototypes suggested:

| Obstacle | Solution |
|---|---|
| 37 views and arrays per node | A view is pickled as an offset into its owner. An owner in the run's input is a key. |
| Sentinels such as `_NO_TIMER` | Module constants are keys too. |
| Linked lists as long as the backlog | Attributes are written in batches after their instances, without recursion. |
| Closures | The state had none, only bound methods. |
| A set's order changes | No result depends on it. The uncompiled test reverses every set. |
| Hash state of the ledger | The restart hashes the stored ledger anyway, and copies the state at the checkpoint's size. |
| Plugins may have module state | Any class or function outside a list of packages disables checkpoints. |

Only `CostTables` and `LedgerPrefix` have a `__reduce__`. Nodes that were restored three times gave equal ledgers
on 46 regression scenarios (a 47th, of 800,000 bundles, did not finish in time), and twelve times on 60 random ones.

### Who writes

250 nodes, two days, a checkpoint every 10 s; alternating with runs that write none.

| Writer | Wall seconds | Without | Peak memory | Without |
|---|---|---|---|---|
| A short-lived fork (`experiments/checkpoint_writer_fork.patch`, on 410dc3b) | 148, 124, 117 | 102, 90, 97 | 5.6-5.9 GB | 3.7-3.9 GB |
| The node itself | 113, 113, 95 | 92, 88, 102 | 4.7-5.0 GB | 3.7-3.8 GB |

The fork was meant to keep the work off the critical path. But all nodes wait for the slowest, so delays must
coincide, and then a thousand forks compete for the same cores. Each also copied 11 MB of pages: 1,000 nodes peaked
at 25 GB, against 16 GB. Staggered forks would each stall the whole run for the fork itself.

`persistent_id` is called for every integer, so shared containers now enter both memos instead. That took pickling
from 13 to 4 ms per node of a 60-node plan. The node also commits first, since unwritten rows and records were half of
its state. In a live run, with cold caches, a round then stops 250 nodes for 0.8 s, and 1,000 for 2.4 s.

**The first checkpoint costs each node 2 MB for good.** Reading attributes by name changes reference counts on pages
that it shared with the supervisor. Neither a warm-up in the supervisor nor filling the allocator's free pools before
the fork changed that. The sleeping forks took 1.1 GB in a week of 1,000 nodes, so memory got worse by about 1 GB.

### Nothing waits for a sync

A checkpoint drops frames that their receivers have logged, but a power loss can shorten those logs. Syncing each
receiver's log first would take up to 400 calls per node. Instead a checkpoint names what it relies on, a restart
verifies that, and a second generation covers the seconds until a background process has synced everything. In a
real power loss 5 s after a round, 242 of 397 nodes rejected their latest checkpoint, and all had a valid previous one.

- Chunk checksums are now chained. A log that was cut and written again can reach the same size and time with other content.
- A coordinator used to delete its logs at a host restart, since nodes emitted everything again. It now keeps them,
  unless the placement has changed.
- The forks waited for a store snapshot, which an idle node may not reach for hours. A restored node instead stores no
  records until its next snapshot. If a scripted crash comes first, it replays from 0.

### Frame logs are not truncated

They take 0.6 GB per day of 1,000 nodes, a seventh of the peak disk. Without them, one corrupt checkpoint or lost store
would restart the whole run, and a host that lost its disk could not be recomputed from the others.

### Cost tables

Replaying nodes evicted each other's tables because they were days apart. All checkpoints now have nearly the same plan time, and
a replay covers one period. Restarting all of 250 nodes at 77% of a week took 18 s instead of 317 s, so no lockstep was built.

### A lost disk still misses 60 s

A data-only checkpoint on another host would not help. The disk also held the nodes' ledgers, which are the result,
so they must be recomputed from time 0 or mirrored, at 12 GB per week. The recomputation is a live run of the host's
own nodes, which are coupled: one step per plan second, at 1.8 ms each, with half of the cores idle. The busiest node alone used
39 CPU seconds for 0.73 days, so a perfect schedule would still need 380 s for a week.

### Randomized runs

The first series used periods of 0.1 s on 40 nodes, with the forked writer. Checkpoints then took all cores, and runs hit the
check's timeout; the period now scales with the node count. In the next 80 runs, the new fault `corrupt_checkpoints`
waited six times for the supervisor of a run that had already passed its audit. It now needs no supervisor, and the
same 40 seeds passed. No run had another digest.

## Independent check

### 1,000 nodes on four VMs

`multihomed`, seed 9151, virtual payloads, commit 6853ed2, eight-core VMs; one run. A week was started first. It ran at
213x, so with a lost host it needed over an hour, and two hosts' stores would have exceeded the 8 GiB volume that can lose
power. The run therefore had `--duration 4d`. The VMs lost up to 40% of their CPU time to other tenants, and the speed
varied from 80x to 335x.

A stall ends when all nodes report a plan time beyond the latest one before the failure. Reports are periodic, so
that takes about 4.5 s even without a failure.

| Failure | Share of the traffic | Stall |
|---|---|---|
| SIGKILL of the busiest node (211 CPU seconds), whose checkpoint was 28 s old | 75% | 8.5 s; it ran again after 2.6 s |
| Power loss of its host, with the 30 busiest nodes; checkpoints 25 s old | 80% | 23 s, of which 9 s passed before the daemon was started |
| That host destroyed | 87% | **539 s** from `resume` |

The whole summary equalled that of an undisturbed run on one VM (882 s, 14.9 GB of memory, 17.9 GB of disk).

After the host's loss, 548 of the 970 other nodes rejected both checkpoints, because a receiver's frame log was
gone. Their replay from 0 took 142 s. The moved nodes started only then, and took 397 s at 760x. Overlapping the two
would save at most a quarter. Both grow with the plan time, so late in a week the stall would be about 950 s.

### The checkpoint key was no secret

It derived from the paths, sizes and change times of the installed files. Every user of a shared installation can
read those, so `resume` unpickled the checkpoints in another user's run directory. The key now includes the user's
default cluster key. `audit` and `report` read no checkpoint, and nothing else in a run directory is a pickle.

A search for state that a restore could change found none. It covered module-level caches, maps by `id`, iteration
over sets, aliases of a `vec`, and collisions between the keys of shared objects. With six restores of every node, 1,500
new random scenarios gave equal ledgers in the compiled build. A third had listed flows, which the test had omitted.
Another 24 runs of `verification.exact_recovery` on the six families, from seed 91500, were all equal.

The test of a restore with queued commits failed once under load. Both killed nodes had only their first checkpoint,
whose commits were still queued, so they rightly replayed from 0. Its second kill now waits for two checkpoints.

### Stores of earlier releases

Each release started a run, all its processes were killed under load, and the current code resumed it.

| Release | Scenario | Paced, with three client files | Unpaced |
|---|---|---|---|
| 12d4a8f | `products`, 29,983 listed submissions | All delivered; files equal | The digest of a new run of the same `input/` |
| f0a6cc7, which has no listed submissions | Halcyon, 24,230 bundles | The same | The same |

### Changed tests

| Change | As strict? |
|---|---|
| 41b54b6, faults wait for the submitters | Stricter |
| c6469f8, corrupt checkpoints of a paused node | Yes |
| 4cfddc0, checkpoint periods by node count | The assertion is the same. With 40 nodes, periods are 0.6 to 2.4 s instead of 0.1 to 1 s, so fewer kills meet a write; the test suite keeps 0.02 s. |
| 004b2d4, `storage.unreserved` | No: it also exempted data after a restart, which ends the reservation. That is counted again. |
| 21bfef5, a 300 kB relay replaced by three other sizes | No: 300 kB had fallen from 351 to 269 bundles, below the limit of 280. The new sizes also missed that 298, 302 and 305 kB passed only 56, because no schedule was built. |
| The refusal limit, fee306c and 8da88bd | Looser by two bundles and by the input buffers, both as documented. dc7cf5e and 6beb76d changed the system, not the limit. |

## Results of the fourth release

On a Halcyon day and `examples/relay`, all of 50 runs of each stage passed (commit d65398d, from seed 952,000).
All of 220 runs on the six generated workload families, with up to eight faults each, were equal. Their nodes
continued from a checkpoint 2,196 times. On four VMs, 200 nodes with real payloads kept their digest through two
power losses and a destroyed host. So did four days of 1,000 nodes with virtual payloads, through a kill, a power loss and a
destroyed host.
