# One audit for 1,000 records and for 85 million

The audit runs after 10,000 tiny fault scenarios, after each tuner trial (1.2 million records), and
after the 1,000-node week (target: 60 s). All timings are from a 32-core VM that other jobs kept at
a load average of 15 to 42.

## Ranges, not bundles

A record covers a range of sequence numbers, and each hop splits and joins ranges differently. The
audit splits the ranges of a group at all their bounds, and then treats each elementary interval as
one bundle. Two operations carry every check: `Overlay` joins tables on ranges, and `History`
orders each interval's events, so that a state machine becomes "the latest earlier event of this
kind".

Only this NumPy design was built. A Numba state machine per node would probably be faster, but
would add its compilation to every fresh installation's first run.

| In memory, one thread | Records | Time |
|---|---|---|
| `benchmarks/audit.py tiny` | 1,150 | medians of 7.3 and 9.5 ms in two runs; best 4.2 ms |
| `benchmarks/audit.py halcyon` | 1,225,783 | median 0.52 s, range 0.39 to 1.10 s |
| `stress`, 50 nodes | 4,258,585 | 3.15 and 3.18 s |

A crash needed no special case once each incarnation became its own group: the next incarnation's
`RECOVER` records and the last one's `HELD` records are both an inventory that must equal the
committed copies.

## Threads did not scale

The wrong guess: NumPy, Polars and zstd release the GIL, so a thread pool would do. On 85,171,700
records (20 copies of the 50-node week, 10,001,500 bundles):

| Design | Local stage | Cross-node stage | Export |
|---|---|---|---|
| 12 threads (16 for the export) | 59.8 s | 56.7 s | 34.4 s |
| the same, NumPy's huge pages off | 45.6 s | 47.0 s | 24.3 s |
| 16 processes | 8.0 s | 2.9 s | 7.8, 11.8 and 13.2 s |
| the same, huge pages off and no `malloc` trimming | 7.7 s | 3.3 s | not run |

One thread took 4.1 s for a twentieth of the records, which extrapolates to 83 s: twelve threads
were slower than one. They made 1.8 million voluntary context switches, as expected if each short
NumPy call releases the GIL and then waits for it. The allocator settings saved 10 s of system time
and no wall time, and were dropped. Three later runs of the whole audit on processes took 17.7, 11.8
and 10.1 s. The largest worker used 351 MB, with a busiest node of 724,000 records. One shard of
4.26 million records, as a stand-in for a very busy node, took 5.8 s.

The export figures are not strictly comparable. The threads also generated the copies (12 s of CPU
time), while the processes read the same 50 stores 20 times each.

Threads remain for small runs, where starting interpreters costs more than the GIL:

| Records | Threads | Processes |
|---|---|---|
| 1.15 million | 1.07, 1.04, 0.98 s | 1.56, 1.40, 1.62 s |
| 4.26 million | 6.83, 6.26, 6.19 s | 2.59, 2.59, 2.27 s |

The local stage reads only its own nodes' ledgers, so it can run on each host. The launcher does not
do that: it collects all ledgers anyway, and the stage takes 8 s there. On
`stress --nodes 100 --days 4` (571,507 bundles), the local stage took 4.09, 3.57 and 3.65 s of CPU
and the cross-node stage 3.29, 3.04 and 3.39 s. Moving the first to the hosts would thus gain about
a factor of two at most, and add 40 MB of evidence to the 88 MB of ledgers that cross the network.

## Parquet layout

One file per node, sorted by kind, with generic column names. A file per node and kind would have
named columns, but 26,000 files at 1,000 nodes. For 4.26 million records on one thread:

| Compression, row group | Write | Read | Size |
|---|---|---|---|
| zstd 1, 16,384 rows (chosen: readers of one kind skip the most) | 1.36 s | 0.57 s | 84 MB |
| zstd 1, 65,536 rows | 1.42 s | 0.58 s | 87 MB |
| LZ4, 65,536 rows | 1.35 s | 0.40 s | 123 MB |
| none, 65,536 rows | 1.16 s | 0.25 s | 160 MB |

## What it found

Of the first 900 random scenarios, 44 failed. Two fragments that expire at one instant produce
reports with equal headers and consecutive sequence numbers. They travelled as one run, and the
report-to node recorded the first and released both. That was a fault in the core.

The audit's own first fault was a column name. `Overlay` added `interval`, which hid the flow's
`interval`, and the Halcyon week showed latencies of seven days for bundles that live for one.
Latencies are now tested against a computation per bundle.

## Records that it trusted

A review added ±10¹², 2⁵⁶, 2⁶² and -2⁶³ to each field of one record of each kind. Most edits that
still passed were in fields that no promise reads. These were not:

| Edit | Why it passed | Now |
|---|---|---|
| `arrival` - 2⁶³ | `np.abs` of the least int64 is negative, so the error was below 1%. | Times and sizes must lie from 0 to 2⁶⁰. |
| A negative `size` or `missing_size` | Only upper bounds were checked. | The same |
| Any `last_start` | The priority check took the node's value. | It must lie in the burst, and counts as at most one segment before its end. |
| Any `link_mask` | An empty mask exempted the bundle from the priority check. | It counts only at a node that has a policy. There it is still trusted. |

The first file checksum was each column's sum, compared after parsing. Flipping one bit per byte of
a small ledger ended the reading process inside Polars, with a Rust backtrace, before any sum was
compared. The sums were also optional and blind to reordering. A hash of the file's bytes, checked
before parsing, replaced them.

## Memory that follows live data

The audit loaded each ledger whole, and joined each hop in one piece. Two nodes and 800,000 small
bundles took 3.65 GB, and a ground node of a 1,000-node week has tens of millions of records.

| Option | Verdict |
|---|---|
| A Numba state machine per node | Not built: it adds its compilation to an uncached first run, and the cross-node joins still need a shuffle. |
| Partition every record by key, then check | Not built: each record is compressed and written once more, and priority needs a third join, of waits with bursts. |
| Sections that end at a `COMMIT`, with carried state (chosen) | Each check keeps its vectorized form. |

At a commit every earlier record is durable, so the state is small: live copies, receipts without a
signal, open waits, each link's last burst, and the ranges of delivered sequence numbers and used
custody identifiers, which coalesce. A section has at least twice as many records as it inherits
rows, or a backlog of a million copies would be sorted again for every 200,000 records. The tests
run every ledger edit a second time with a section per commit.

Transfers used to be partitioned by hop. They are now partitioned by submission, in segments of
2,048 sequence numbers, which bounds a partition and puts a bundle's whole path in one place. That
gave `mean_hops` and `revisited_bundles` for one more sort, and showed a fault in the airtime
categories: a relay that has already passed a bundle on stores its retransmission anew, which
counted as repair instead of spurious.

One wrong guess: that each node's receipts reach the second stage in order. A receipt whose signal
never comes is carried to the end, so a later duplicate looked like the original. They are now
sorted by time.

Polars cannot append row groups, so PyArrow writes the ledgers. For 4.24 million records, CPU time:

| Writer and encoding | Time | Size |
|---|---|---|
| Polars, zstd 1, with the conversion from rows | 4.26 s | 84 MB |
| PyArrow, plain, zstd | 1.61 s | 82 MB |
| PyArrow, delta, uncompressed | 0.83 s | 94 MB |
| PyArrow, byte stream split, zstd | 0.97 s | 66 MB |
| PyArrow, delta, zstd (chosen: the smallest) | 1.46 s | 61 MB |

`pyarrow.array` and `to_numpy` import pandas if it is installed, 0.5 s in every worker, so the code
passes buffers. The local stage now reads the stores on each host, beside the export.

## A label hid a broken promise

The priority check skipped bundles that the node called "held". A 900 kB expedited bundle was held
for a full relay until it expired, while small bulk bundles took the space that the relay freed, and
the audit passed. The check no longer reads the reason. That alone would still trust a node that
names no hop, so for such a wait the audit searches the plan. Treating the wait as one for every
neighbor was rejected: a bundle with no route would fail correct runs. The search fails the first
release's ledger of that scenario.

## The search knew more than the node

That search used the schedule in force and the actual rates. It therefore failed correct runs in which
a node had not yet received a plan update, or a later link ran faster than planned: 8 of 400 random
plans with updates. It now searches once per revision that the node knew during the wait, in the time
that this revision and the transmitters have in common, and fails none of them. The node's plan alone
would find more routes, but also ones through announced outages, which a router may rightly avoid.

## Auditing during the replay

A ledger is a serial task: 1.1 µs per record to audit, and 0.35 µs to export. Two hours of a
1,000-node `multihomed` plan extrapolate to 26 million records a week at the busiest node, or 29 s on
any number of cores. One worker per four cores now begins the tasks of up to 16 large stores during
the replay. At the end it compares the chunks that it read with the closed store, and starts again
after any difference or error. On a `products` week with 5 shared cores (one run each), export and
local stage after the replay fell from 5.0 to 2.3 s; the workers' CPU time rose from 24 to 31 s.
The effect on a 1,000-node replay was not measured.

The first version fell back needlessly, because a section could not end at a chunk's last record.
`SCHED_IDLE` was not tried: each node has its own session, hence its own scheduler autogroup, and a
policy ranks tasks only within a group.
