# The cost of real payloads: large bundles, and 1,000 nodes

All runs shared a 32-core VM at a load average of 100 to 400. Sizes and CPU times are usable; wall times are not.

## Large bundles

With [derived sizes](transfer-sizes.md), two short runs took 1.8 and 3.2 times the disk. The table has the peak of all payload
files in GB, from one run each; equal runs differ by up to a tenth.

| Plan | 1 MB bundles (28627833) | Large bundles | And the changes below |
|---|---|---|---|
| Four nodes in a chain, ten files of 250 MB in one bundle each, signals after 1 s | 3.2 | 6.5 | 5.5, 5.75, 6.0 |
| The same with 16 files, 128 MB bundles and the default signal delay | 13.0 | 12.8 | 12.9 |
| `imaging`, 12 nodes, one file of 2.5 GB | 8.2 | 9.0 | 8.2 |
| `imaging`, 12 nodes, 28 files of 100 to 500 MB | 10.1 | 11.3 | 11.0 |
| `imaging`, 12 nodes, 43 minutes, files under 500 MB | 5.5 | 5.7 | 5.7 |
| Halcyon, 16 h, three seeds | 3.9, 4.1, 4.2 | 4.5, 4.3, 4.3 | 4.2, 3.9, 4.4 |

Halcyon has no large bundles. Its three builds ran side by side, and their CPU and wall times were within 6% of each other.

- **The payload thread's lead** was 16 intervals of *at least* 16 MB. An interval now held a 32 MB frame or a whole bundle, so the lead
  was 0.5 to 4 GB instead of 256 MB, and the senders kept those bytes pinned. It is now counted in bytes.
- **A file grew by a whole extent,** even if it ended in a free range. It now grows by the difference. We had expected fragmentation to
  be the main cause, but in these runs each file was already as large as its peak of allocated bytes, so this gained nothing there.
- Unpinning closed exports at every frame, instead of at the next release, gained nothing measurable, and was dropped.

**What remains** is in the model. A trace of the first row shows 750 to 1,000 MB in each sender's storage budget, in three or four whole bundles that
await repairs and signals. The emulator adds 500 to 750 MB per node, about as much as with 1 MB bundles. Sizes cannot depend on the
payload mode, since the digest must not.

The second row shows what usually matters more: a sender keeps all that it sent within `custody_signal_delay`. `check` had omitted
that, and expected 2.2 GB; it now expects 12.6 GB. For the rows with 28 files and with 43 minutes it expects 10.6 and 6.1 GB. Its upper bound
was at least five times the peak in those three plans.

## Small frames

Six hours of `multihomed` took [94 s instead of about 34](time-budget.md), and wrote 21.8 GB to deliver 3.5 GB.

**Few bytes are wasted.** A bundle is stored at five nodes, which makes 17.5 GB. Logs, ledgers and checkpoints are about 1.5 GB more, as in
a virtual run. That leaves at most 15% for pages that two syncs write.

**The cost is per block, not per byte.** A block has about 20 kB. On 150 nodes and 12 hours, the nodes' main threads took 129 CPU seconds instead of 85,
and the roots 13.4 instead of 8.2. Only a quarter of the difference was in the kernel. During the replay of 1,000 nodes, a main thread
was almost never blocked on the disk; the blocked ones were punching holes at the end.

| Share of the main threads' samples | Before | After | Change |
|---|---|---|---|
| Allocation | 3.7% | 1.6% | Free ranges by size in dicts and a short list, instead of an interpreted `SortedList`; the slab is returned only when needed |
| Verification | 6.0% | 4.4% | No intermediate copy; no 64 kB read-ahead when the reads follow the writes |
| Reading a frame | 4.8% | 3.8% | The same |
| Writing | 4.6% | 3.9% | No interpreted wrapper unless the call fails |

CPU seconds of four hours on 150 nodes, with start-up and audit, from `perf stat`; two seeds, the four variants side by side:

| Payloads | CPU, s | Above virtual |
|---|---|---|
| Virtual | 51.8, 49.3 | |
| In the frames, before | 68.7, 71.2 | 16.8, 21.9 |
| In the frames, after | 64.4, 64.2 | 12.6, 14.8 |
| On [threads](payload-mover.md), as for up to 32 nodes | 79.8, 82.3 | 28.0, 33.0 |

A wrong measurement: `getrusage` omits some node processes in some runs, which showed gains of 0% and 60% for the same two builds.

**The target is probably still missed.** A week stores about 490 GB, which takes the disk 100 s at 5 GB/s. So it may take 150 s more than its 530 s with
virtual payloads, or 28%. The roots bind, and their payload work was 63% of their other work; a third less leaves about 40%. That is an
estimate, not a measured week. Six hours overstate the cost, we think: extents are reused only after two or three commit periods of 4 s, so
a short run mostly writes new pages, which this VM [supplies slowly](store-payloads.md#a-wrong-guess). The host stole 17% of that run.

## One path

Both paths stay, because deleting either costs some plans more than a tenth.

| Delete | Cost |
|---|---|
| The threads | `products` took 24% longer without them, and Halcyon 9% ([measured earlier](payload-mover.md#results)). |
| Bytes in frames | 24% to 28% more CPU time on 150 nodes, with nearly twice the context switches: waking two threads costs more than copying 20 kB. Clients, captures, scripted crashes and other hosts also need the bytes in their frames. |

### A thread behind the frames

We expected this to be the single path: all bytes stay in the frames' sockets, the main thread receives them into pooled buffers, and one
thread writes and verifies. `experiments/payload_thread_behind_frames.patch` builds it for runs without failures, with a lead of 64 MB.
One compiled build ran all three paths in rotation, in tmpfs, at a load average of 50 to 100. Each plan had one digest, and every audit passed.

| Path | Halcyon day: wall time, s | CPU, s | 12 hours of `products`: wall time, s | CPU, s |
|---|---|---|---|---|
| Streams and threads | 19.4, 19.1 | 22.3, 24.7 | 17.1, 16.1 | 27.5, 25.0 |
| Frames and one thread | 23.4, 17.2 | 27.1, 29.4 | 22.3, 17.4 | 35.5, 35.7 |
| Frames only | 15.9, 17.3 | 24.2, 28.8 | 18.5, 17.0 | 35.7, 31.6 |

The thread was no faster than frames alone, and took 20% and 36% more CPU time than the streams. It was dropped. The likely causes: a sender
must wait for its own thread before it sends, and the bytes leave the processor's cache between the receive and the write.

The only candidate left is frames alone. In tmpfs it was faster for Halcyon and 6% slower for `products`. On the disk, a Halcyon day took 19.3 and
23.0 s against 15.8 and 20.1 s, at a load average of 110 to 180. **These wall times cannot resolve a few percent,** and the comparison has not
been repeated on an idle machine. `_can_use_movers` selects the path, so that needs no build.

## Fewer calls per block

Two hours of 60 `multihomed` nodes had 14,000 blocks of bundles, each with 1.3 writes, 2.8 reads and about 180 calls of the payload code. No function
stands out. On 150 nodes, a third of the samples above a virtual run were in the kernel, mostly writing, syncing and reading.

Now a frame that covers its whole block needs no offset mapping, an event looks up its spool once, and a message of 16 to 64 kB bypasses the
event loop. Six hours of 60 nodes, the three variants side by side, three times:

| Payloads | CPU, s | Above virtual |
|---|---|---|
| Virtual | 22.4, 24.4, 25.5 | |
| Real, before | 31.4, 33.0, 34.3 | 9.0, 8.6, 8.8 |
| Real, after | 30.6, 32.7, 33.3 | 8.2, 8.3, 7.8 |

That is 8% of the payloads' cost and 2% of the run, too little to measure each change alone. It does not close the gap estimated above.

## A slower Halcyon week

On an idle machine, the week took 61.1 s at 28627833 and 65.8 s at 224d6545. **The cause was not found.** Under load, a day took 17.6, 23.3 and
18.2 s against 17.5, 20.0 and 15.8 s. Two days, side by side, did nearly the same work:

| Commit | CPU, s | Disk requests | Syncs | Payload writes | Peak of the files, GB |
|---|---|---|---|---|---|
| 28627833 | 53.2 | 28,400 | 3,130 | 137,000 | 4.8 |
| 224d6545 | 50.7 | 29,300 | 2,900 | 133,000 | 5.1 |

Nine nodes poll for the same time in both, and use neither dispatch slots nor a heap template. The later files were 0% to 13% larger in four pairs,
and this VM supplies new pages slowly; 0.3 GB would explain about 1 s. The lead in bytes was not tested alone.
