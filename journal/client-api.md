# Client API

## Problem

A submission must be acknowledged within 20 ms at the 99th percentile in a paced run, and a crash of
the client or of a node must neither repeat nor skip one. All figures are from a 32-core VM that was
busy with other work (load average 15 to 37).

## Decisions

**Every request is idempotent,** so recovery is one mechanism: reconnect and repeat what is
unanswered. A submission without a key gets a generated one, which the client releases in its next
request; otherwise each submission would stay in every snapshot.

**File names travel in an extension block.** An envelope around the payload needs no header field,
but the ledger's byte counts would then differ from the file sizes.

**Each submission has its own creation time,** from the paced wall clock, at least 1 ns after the
previous one. The node's own clock was the first choice. But after a restart it is still at the last
commit, which would shorten the lifetime, and two equal submissions in one batch would share a
header and an expiry timer, although only one may have been handed over.

**`recv` hard-links a staged file** to its final name. A rename could replace a user's file, and
would leave no evidence that a bundle was saved if `recv` died before the acknowledgement.

## Latency

`python benchmarks/client_api.py latency [--kill NODE]`: Halcyon at 60x for 180 s, with 50
submissions of 200 B per second at each of three nodes, timed from their scheduled instants. The
three runs were concurrent. Ranges are over the three nodes.

| Killed node | p50, ms | p99, ms | Maximum, ms |
|---|---|---|---|
| none | 3.4-4.2 | 14.7-15.0 | 116 |
| orbiter2 | 3.2-3.8 | 14.5-16.7 | 247 |
| rover1, a source | 3.8-4.1 | 15.6-17.0 | 231 |

## Throughput

Two changes followed from profiles:

- Encoding a bundle only to measure it took a quarter of a relay's samples, because no two client
  bundles share a header. A cache keyed by the fields that affect the size took the call from 49 to
  0.5 µs.
- `recv` synced files one by one. In isolation (`experiments/recv_fsync.py`), 1 thread made 183-187
  files a second durable, 8 made 462-897 and 32 made 809-1,241.

`python benchmarks/client_api.py throughput`, end to end over two hops, old and new alternately:

| Path, payload | Before | After |
|---|---|---|
| API, 200 B, per second | 1,685; 1,972; 1,831 | 2,725; 3,540; 2,731 |
| API, 64 kB, MB/s | 46; 72; 56 | 67; 103; 78 |
| API, 100 MB, MB/s | 87; 118; 124 | 146; 139; 119 |
| `send` and `recv`, 200 B, per second | 506; 941; 604 | 803; 941; 602 |
| `send` and `recv`, 64 kB, MB/s | 21; 34; 25 | 29; 36; 24 |
| `send` and `recv`, 100 MB, MB/s | 51; 64; 83 | 77; 77; 63 |

The guess that concurrent syncs would give `recv` the isolated gain was wrong: only one pair of runs
shows any. Of 9.1 s for 6,000 files, it still waits 3.2 s for syncs and 2.6 s for file creation.
Small bundles through the API are bound by Python time per bundle at each node.

## A stall that killing nodes revealed

With 1,500 files in flight at 60x, and `send`, `recv` and all three nodes killed repeatedly, three
runs out of three stopped delivering at about 1,200 files, with a clean audit. A restarted LTP
receiver derived its report serial numbers from the session number alone, so the sender discarded
its reports as duplicates. With the incarnation mixed in, two runs out of two delivered every file
once.

## Cost per bundle

Profiles of a later version led to these changes. None altered a digest, and except for the last
they were not timed separately.

- Placements of client bundles were a sorted list, and releasing one moved the rest: `memmove` had
  27% of the samples of a source with several hundred thousand. They are now in a dict.
- The size cache missed whenever sizes or lifetimes varied. The size is now computed from the widths
  of the fields.
- Each bundle made its own `pwrite`, `preadv`, free and `SortedDict` update. Adjacent ones are now
  combined, and those modules are compiled.
- `recv` writes a whole batch before it syncs: in isolation 5,141-5,542 files a second, against
  1,740-3,969. End to end that gave only 832-984 against 669-913, because starting the sync threads
  for each batch took up to a third of the time. The threads are now kept. Starting writeback before
  the syncs was slower (4,541-4,905).

Compiled builds, alternately, at a load average of 45 to 72. They also differ in unrelated commits.

| Work, per second | Before | After |
|---|---|---|
| API, 200 B | 4,255; 5,348; 4,854 | 5,958; 6,802; 7,314 |
| API, 64 kB | 1,258; 1,372; 1,422 | 1,508; 1,370; 1,582 |
| `send` and `recv`, 200 B | 917; 1,095; 1,094 | 1,848; 1,691; 1,945 |
| `send` and `recv`, 64 kB | 591; 773; 845 | 902; 774; 995 |
| `hop-1kB-unshared` | 6,870; 7,621; 7,621 | 7,499; 8,085; 8,157 |
| `hop-64kB-unshared` | 4,437; 4,224; 4,167 | 3,692; 4,074; 4,205 |

Interleaved flows gained little or nothing. At 1 kB their profile is flat: of an in-process run,
reception had 23%, payload creation 12%, heaps 10%, releases 10%, routing 7% and the ledger 5%. At
64 kB over half of the nodes' samples are in the kernel. Reaching 55,000 a second needs a core on
arrays.

## Small files

`experiments/recv_file_creation.py`, on an ext4 disk without a journal, at a load average of 10 to 60:

| Sync, batch size | Files per second | CPU per file, µs |
|---|---|---|
| `fsync` on 32 threads, 128 | 3,756; 4,568; 2,623 | 229-369 |
| `fsync` on 32 threads, 512 | 4,971; 4,051; 2,793 | 251-368 |
| `syncfs`, 128 | 3,737; 4,087 | 108-197 |
| `syncfs`, 1,024 (chosen, with batches up to 2,048) | 8,999; 4,841 | 90-163 |

Per file, creation takes 23-30 µs, the write 12, `syncfs` 22 or more, the link 20 and the unlink 8.
We expected a staging subdirectory and a rename to save a third; the rename took 40 µs, more than
link and unlink together. So the steps stay, and overlap on two threads. `syncfs` also waits for other
programs' dirty data, so fewer than 32 files are still synced one by one.

The source now writes a request's payloads at once and checks the disk once; `fstatvfs` had been
almost a third of a submission. On an idle machine, one run of 50,000 files over two hops reached 9,652 a
second, with 56, 34 and 48 µs of CPU per file in the nodes and 164 µs in the two commands. The changes
were not timed separately. The profiles are flat, and nodes on 1 ms links mostly work in turn.

## Large files

A payload above 4 MB travels in chunks that go straight into their fragments' extents. No record names
those until the last chunk, so acceptance stays atomic, and after a restart the client simply starts
again. Durable partial uploads would need their own expiry and storage accounting. A 2.25 GB file took
at most 107 MB in each command and 129 MB in a node.
