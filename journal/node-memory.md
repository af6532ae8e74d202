# Memory and cold wake-ups of 1,000 processes

**Problem.** Whole weeks with virtual payloads peaked at 20 GB (`multihomed`), 24 GB (`mars-relay`) and 36 GB
(`constellation`), against a target of 12 GB. A wake-up cost about 190 µs, several times the same work in one process.

Figures are from compiled builds with CPython 3.11.7 on AMD EPYC VMs, with 8 cores and seed 11 unless stated.

## Cold wake-ups

A wake-up touches about 170 private pages. In `_PyObject_Malloc`, 87% of the samples were on the first reads of a pool's
header and of its free block.

Whole runs vary by more than these effects. So each run gave a variant to every eighth or eleventh node, the assignment rotated
over three runs, and a least-squares fit removed the factors of node and run. Slots were off, because polling counts as
CPU time. The table has the CPU time of a node's main thread, relative to no change.

| Variant | `constellation`, 3 h | `multihomed`, 1 h | Memory per node |
|---|---|---|---|
| Code of libpython and the compiled modules in huge pages (chosen) | 0.883 | 0.988 | None |
| Free blocks of the inherited heap filled | 0.973 | 0.993 | None |
| Both | 0.881 | | |
| Also new arenas in private huge pages (`experiments/huge_arenas.patch`) | 0.843 | 0.938 | +2.3 to +3.3 MB |
| Also the inherited heap in private huge pages, as a bound | | 0.844 | +53 MB |

A `constellation` wake-up went from 349 to 309 µs. The `multihomed` hour is mostly first wake-ups and periodic commits; why
it gains so little was not established. Private huge pages cost 2 to 3 GB for 5%, and need an allocator in C.

The code is copied to anonymous memory and moved over the original with `mremap`. `MADV_COLLAPSE` on the file mapping would keep
`perf`'s symbols, but failed with `EAGAIN` for libpython. The compiled modules are linked with 2 MiB segments: without that,
their last megabyte of code shared a huge page with writable data. The plan's arrays were already in huge pages of
the page cache. Huge pages for the shared cost tables were not tried.

### Compiler options

The variants of a group ran at the same time on the same 16 cores, each on 400 nodes of `constellation` for 1 h, with code in
huge pages. Digests were equal.

| Options | µs per wake-up, three runs | Build, CPU seconds |
|---|---|---|
| `-O2` (kept) | 247, 237, 248 | 146 |
| `-O2 -fno-plt` | 252, 242, 246 | 137 |
| `-O2 -fno-plt -flto` | 246, 237, 250 | 154 |
| `-Os -fno-plt` | 284, 283, 288 | 109 |
| `-O2`, second group | 224, 220, 226 | |
| `-O3` | 226, 209, 232 | 123 |
| `-O3 -flto` | 223, 217, 231 | 186 |

We had expected `-Os` to win on cold caches. Its library is 30% smaller, and 17% slower. Function ordering was not tried.

## Where the memory was

Private pages were compared with the supervisor's, and live objects were counted by owner.

| Part | MB per node | Change |
|---|---|---|
| Inherited pages that were copied on write; in 4.8 MB of them, at most four words differed | 6.2 | None |
| The same for the flows that a relay's forecast examined and rejected | 2.2 per satellite | It selects flows by source and destination together |
| Objects created between `gc.freeze` and the fork | 0.3 | The freeze precedes each fork |
| Free memory in the writer thread's arena, after it had read a log segment | 0.7 to 4.8 | One arena; buffers from 512 kB are unmapped |
| Cyclic garbage | Up to 2 | A threshold of 4,000 objects instead of 20,000 |
| Sockets and connections | About 0.008 per neighbor | Idle ones are closed |
| Empty holdings of periodic flows | 0.8 a day per satellite | At most 512 are cached |
| Link keys of receivers that once had an outage | 1 a day per satellite | Dropped after the outage |
| Protocol state of the neighbors met | About 0.01 each, 65 to 100 a day | None |
| Page tables; other kernel memory | 0.8; 0.4 | None |
| The launcher's copy of the input | 590 in all | 240 |

The megabyte of `GeneratedPayloads` was a wrong lead: all nodes share it. The ledger buffer is written every 4 s, and stays small.
Export and audit, after the nodes have ended, took 1.6 GB on 8 cores.

Variants by node, as above, after 3 h of `constellation`:

| Variant | Private memory, MB | CPU time |
|---|---|---|
| None | 11.24 | 0.883 |
| Late freeze, cleared type cache and filled free blocks; only the freeze was kept | 10.85 | 0.881 |
| Also one arena, and unmapping from 1 MB | 10.31 | 0.876 |
| From 512 kB, and a lower collection threshold (chosen) | 9.60 | 0.888 |
| From 128 kB | 9.52 | 0.901 |

### Checkpoints

When all nodes forked at once to write checkpoints, 13 to 14 GB became 24 to 28 GB for several seconds. Pickling in the node instead
added 2 to 4 GB at each of the first three checkpoints, because the pickler's memo kept every boxed attribute. With batches that
are cleared, and `malloc_trim`, little is added after the first. That one copies 1.5 MB of inherited pages, for attribute names and class metadata. A full
collection afterwards saved 0.2 MB more, and was not kept.

## Result of those changes

| 1,000 nodes | Before the first checkpoint | Peak |
|---|---|---|
| `multihomed`, 2 d | 10.5 GB | 13.4 GB |
| `constellation`, 2 d | 12.2 GB | 19.3 GB |

No whole week of 1,000 nodes was run. In a week of `multihomed` with 100 nodes (seed 212), a node's private memory was 10.6 MB on day 2 and
11.2 MB on day 6, and each audit worker that followed the replay grew to 0.3 GB.

## Discarding copied pages

**Problem.** `sensors` has 10,000 nodes and a target of 60 GB, which leaves about 4.5 MB of private pages per node. A terminal
had 7.1 MB, and 8.7 MB after a checkpoint. Of its 1,750 pages, 545 equalled the supervisor's, and 730 differed in at most four words.

**Design.** An intermediate parent adds 2^29 to the reference count of every object, copies its heap to a memory file, and maps
that privately in place. A node finds its copied pages in `/proc/self/pagemap`, and discards those that equal the file's but for
those counts. A code object counts as unchanged too, since only specialization writes to it; its pages are discarded together.
A write between the comparison and `madvise` would be lost, so the node has no second thread and blocks signals meanwhile.

Private MB of a terminal of `sensors`, seed 3. Each row has the changes above it, and is a single run on a loaded machine.

| Change | Nodes | Before | After |
|---|---|---|---|
| One discard, after the start; 2 h of traffic | 500 | 6.5 | 4.7 |
| Code objects within a page count as unchanged; at the end of 2 d | 500 | 5.4 | 4.9 |
| Also those that span pages | 500 | | No measurable gain |
| Periodic discards, before any checkpoint | 2,000 | 4.5 | 3.3 to 3.6 |
| A discard after each checkpoint | 2,000 | 8.7, without any change | 4.5 |
| Version tags and `__slotnames__` of classes are set in the parent; after a checkpoint | 250 | 4.3 | 3.9 |

The parent also fills the free blocks of its heap; that was not measured by itself. Page tables take another 0.35 to 0.55 MB, and
other kernel memory 0.5 MB, chiefly for 700 mappings. Two hours of `constellation`, with and without the template at the same
time, ended their traffic at 8.1 and 12.2 MB per node, with equal digests.

With 4,000 nodes and 12 h of traffic, a terminal had at most 3.7 MB in samples 8 s apart, or 4.7 MB with the kernel's. That extrapolates to
about 55 GB for 10,000 nodes, with the relays and the cost tables. No run of that size was made. Its stores would reserve 36 GB of disk.

The template takes 0.65 CPU seconds, and a discard about 7 ms with the faults that follow. Those two hours cost 0.38 instead of 0.31 CPU
seconds per node, with five or six discards. Intervals therefore triple. Paced nodes gain nothing, because their store's thread always runs.

Rejected on paper: a smaller parent, since the copied pages are those of modules that a node needs; and the kernel's merging of equal
pages, which needs root and finds only equal ones. We had expected the first discard to free the most. The second does: a node runs
much code only in its first contact and commit.

### Start-up of 1,000 nodes

The launcher's serial work has no dominant part. For `constellation` on a loaded machine, it was 3.8 s to read the contacts, 2.3 s to
sample routes, and about 1 s each for imports, the row order, the flows, the actual contacts, the bundle sizes, the contention and the preflight.
A scan for excess CSV columns, the sort of rows and `Plan.find_links` are now faster. Loading and planning took 17.0 instead of 18.5 CPU seconds
in one simultaneous pair of runs, and the template takes part of that gain back.

## Writers of a global checkpoint

**Problem.** With [global checkpoints](global-checkpoints.md), the peak of a `multihomed` week rose from 11.6 to 15.4 GB. Samples 8 s apart showed only 7 GB in a day,
so we first suspected the audit's workers, which hold about 0.2 GB each. Samples 30 ms apart found the cause: all nodes write at once,
and each then holds its log segment, the pickler's memo and newly copied pages.

| Rise of the anonymous memory per node during a checkpoint, MB | All at once | Three writers per core, at least 48 (chosen) |
|---|---|---|
| `constellation`: 200 nodes on day 1; 1,000 nodes in hour 4 | 3.6 | 0.2 |
| `sensors`, 1,000 nodes | 2.0 | 0.3 |

A pipe holds the permits. With a file lock per group of nodes, one paused node would block its group, and `status` would name the wrong one. Releasing
the log segment earlier would have left the 2.8 MB of the pickling.

**Growth with plan time.** The live state of 60 nodes of four families grew by 20 to 50 kB per node and day late in a week. The largest part was the blocks of
delivered sessions, of which 256 per neighbor are kept for late probes. A closed session now drops its block. The other growing parts that were read are bounded caches.
With 200 nodes of `constellation`, a node's private memory was 7.7 MB on day 1, and 9.7 MB on day 3. Of that, 3.7 MB are copied pages of the template, and about 2.2 MB live state.
Interned strings account for 1 MB of those pages; allocating them together was not tried.

## What grew with the plan

**Problem.** A plan by another author, with 10,000 nodes, 29,700 flows, 685,000 links and a hub first, reached only plan hour 3 in ten minutes, at 117 GB
([the bug](bugs/node-rebuilds-flow-table.md)). The targets were 400 s and 60 GB; [time-budget](time-budget.md#ten-thousand-nodes) has the result.
Unless stated, figures here are single runs of that plan without a profile-guided build, on 32 cores at load averages of 60 to 300. They show memory and CPU time, not wall time.

| Change, each with those above it | Before | After |
|---|---|---|
| Flows, nodes, policies and inbound links are indexed once, before the forks; one search array per thread | A terminal's construction: 107 ms and 6,450 copied pages. In the run: 8.1 MB at the start with 1,000 nodes. | 8 ms and 900 pages. At the start, 3.3 MB with 1,000 nodes and 3.1 MB with 10,000. The whole run neared 65 GB, and was stopped at hour 46. |
| Stores of an unpaced run without payloads keep no reserve | 3.5 GB of disk at the start of 1,000 nodes | 0.6 GB; 9 GB for 10,000 nodes after a checkpoint |
| The discard blocks signals in its kernel, and runs little Python after it | 7.5 ms and 120 copied pages for a discard with nothing else to free | 2.6 ms and 66 pages |
| Idle nodes discard, if the nodes take over a quarter of the memory | A terminal in the run: 3.3 to 3.8 MB; 0.11 CPU seconds by hour 38 | 2.2 to 2.9 MB; 0.12 to 0.17 CPU seconds |
| The cost tables move to huge pages before the forks | The first prefetcher spent the whole run in `MADV_COLLAPSE` (155 CPU seconds by hour 35), and built no table. The hub had 5.4 MB of page tables. | Both prefetchers work, for 45 s each by hour 36; 0.8 MB. It takes 0.2 to 0.7 s for 1,000 nodes and about 4 s for 10,000, partly beside other work. |

The first change left the digest of 1,000 nodes unchanged. The last one was found by accident: the kernel visits every process that maps the tables for each small page that it
moves, and the other writers had overtaken the collapse.

**Idle discards.** A trace of page faults showed a terminal's 480 pages of the template: strings, types, code and functions of the events, the commit thread, sockets and the discard
itself. They are all copied again within a few contacts, so a shorter period would gain only about 0.3 MB. A terminal is in contact for 4% of the time, so it discards 0.5 s after a wake-up instead,
when no node waits for it. Each core does that once in 40 ms at most. With fewer nodes the memory is not worth that CPU time, and nothing changes.

**Wrong guesses.** We expected a cost in the protocols that grows with the node count. An in-process replay took a steady 50 µs per event for 13 h, with a flat profile. A checkpoint
of 10,000 nodes halted them for about 32 s at a load average of 180, and raised no terminal's memory; the reported two minutes were probably exhausted memory.

**Rejected on paper.** Mapping the template's hot pages shared, since their counts do not matter: they also have mutable objects, and all cores would write the same cache lines.

## What binds

A terminal copies about 500 inherited pages again after each discard, for counts of objects that are spread over the heap.
Only an allocator that keeps those together would reduce that. `constellation` still grows by about 2 GB a day, chiefly because a node never
releases the state of a neighbor. That state has counters and estimates on which results depend, so releasing it needs a compact record in
each of its components.

A census of the objects found 12 kB per neighbor in about 70 objects, of which none has a tenth: nine timers with their bound methods take 1.6 kB, and five contact cursors 0.9 kB.
A satellite met 37 neighbors in ten hours. Creating the rare objects lazily would save about a quarter, and was not built. Pickling idle neighbors would keep the results, but
the evictor, the signal relay, the channels and the routes all refer to their parts.

Two costs still grow with the square of the node count. A pass of the coordinator visits every node: 121 CPU seconds for 10,000 nodes. A cost table has an entry for each node, and
each destination has one per epoch: 1.6 ms and 230 kB for each of 9,900 terminals that get one command, or about 140 CPU seconds in the prefetchers. Their memory is limited to 256 kB per node.
