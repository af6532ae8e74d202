# History check

The audit reads the nodes' own ledgers, so it cannot see what clients were told. The
[history check](../docs/internals/history-check.md) was written from the documents' promises, separately from
the code that it tests.

## Bugs found

None lost, duplicated or corrupted a bundle. Each has a regression test.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | Client bundles arrived faster than light: 123 `link` violations in 40 faults on one machine, 882 with three daemons. The audit passed. | A lagging node stamps a submission with the wall clock and parks it in memory until its own clock gets there. Recovery routed it at once, at the earlier time of the last commit. A restarted host without the wall clock also stamped submissions with a past time. | Recovery parks a bundle until its creation time. A node takes no request before it has the wall clock. |
| 2 | Three daemons on separate file systems never started. | The shared-memory directory was named by run ID and inode number. New ext4 file systems give equal inode numbers, so the hosts shared sockets and locks. | The name includes the device number. |
| 3 | The audit failed a correct run with 10 `custody.unconfirmed`. | A relay stored a one-segment block, crashed by script, received the same checkpoint again, committed, signalled, and was killed before the SIGNAL row was written. The audit excused a missing row only if the *first* receipt's incarnation was killed. | Any killed incarnation with a durable receipt of that transfer counts. The test requires the three neighboring cases to still fail. |
| 4 | "Nodes lagged by at most 454.0 ms", after `status` had shown 13.8 s. | The maximum was only in shared memory, which a host restart erases. | It is part of each commit. |
| 5 | A client that waited for a starting run failed with "Input data was truncated". | `replay.json` was visible while it was written. The recovery benchmark's 10,000 flows made it large enough. | Write, then rename. |
| 6 | 13 `FileNotFoundError` tracebacks in one run. | A supervisor that was still warming up held no lock, survived the killing of the host's processes, and forked nodes while their runtime directory was removed. | A file lock orders that removal and a supervisor's start. |

Wrong turns: the first test for bug 1 passed on the broken code, because with two nodes the paused
peer's greeting moves the earliest send time up to the wall clock. A third node must cause the lag.
Bugs 3 and 6 appeared only with `--full-duration 100`, not in any run with the default of 6 s.

## Runs

On a 32-core virtual machine with a load average of 25 to 60 from other work.

| Options | Kills and pauses | Full, old, empty disks | Accepted | Result |
|---|---|---|---|---|
| `--daemons 4 --faults 400 --seed 5 --speed 200 --rate 50` | 400 | 11, 12, 12 | 48,555 | passed after fixes 1 and 2 |
| `--faults 600 --interval 0.1 --seed 6 --rate 30 --speed 50` | 600 | 30, 0, 0 | 2,997 | passed after fix 4 |
| `stress --nodes 200` with `--speed 1000 --payload virtual --rate 10` | 200 | 7, 0, 0 | 4,371 | passed after fix 4 |
| `--faults 140 --full-duration 100 --interval 1 --seed 7 --disk-size 400MB` | 140 | 6, 0, 0 | 43,875 | found bug 3, then bug 6; passed after all fixes |
| defaults | 200 | 8, 0, 0 | 33,910 | passed after all fixes |
| `--daemons 3 --seed 1` | 200 | 6, 6, 6 | 39,392 | passed after all fixes |

Three 2-core virtual machines, with the clients on a fourth, ran `--hosts FILE --rate 40 --seed 3`
after fixes 1 and 2. Faults: power loss of each host and of all three at once; three partitions, one
of them one-way and spanning a power loss; a clock stepped an hour forward and back; a disk capped at
60 IOPS; a restored 140 s old disk; and a host destroyed and replaced. All promises held for 26,107
accepted bundles, and the run showed bug 4.

On the same hosts, a day of Halcyon traffic without clients went through an 8 s partition, a 40 s
pause and a 70 s one-way partition. It had no restart, and its digest equalled the one-host digest.

The check never loses a client's machine, which hid one more bug, found by reading the socket
options. The daemon's client connections had the 24-day `TCP_USER_TIMEOUT` that lets node
connections outlast a partition. With one `recv` partitioned away, a second on another machine was
refused with "another receiver is reading". Clients reconnect by themselves, so their timeout is now
10 s, and the second `recv` connects. A lost launcher's connection likewise kept an idle daemon
alive; that timeout is now 60 s.

The partitions also showed that [`status` missed stalls](status.md). Seen and not changed: `resume`
refuses to start while the run directory's disk is full, and says so.

The TCPCL route came last and found no bug: 1,933 deliveries and 329 refusals with the defaults, and
2,047 and 88 with `--daemons 3`.

## Repeat after lazy recovery, the deadlock exchange and the faster commit path

All runs used the compiled core, and the local ones had 5 cores each. The ledgers show which code a
run reached: a *large recovery* is an unscripted restart with at least 256 client bundles and reports
to forward, the threshold of [lazy recovery](lazy-recovery.md).

| Options | Accepted | Large recoveries | `QUEUED_EXCHANGE` records | Result |
|---|---|---|---|---|
| `--seed 101` | 38,892 | 9 | 1 | passed |
| `--daemons 3 --seed 102` | 42,220 | 18 | 1 | passed |
| `--seed 105 --full-duration 100 --interval 1 --disk-size 400MB` | 38,797 | 32 | 12 | passed |
| `--daemons 3 --seed 106 --faults 600 --interval 0.1` | 43,012 | 142 | 9 | passed |
| Chain A, `--daemons 3 --seed 107 --speed 1000` | 7,633 | 43 | 2 | passed |
| Chain A, `--seed 108 --speed 1000 --interval 0.4` | 9,252 | 15 | 0 | passed |
| `--seed 110` | 30,994 | 8 | 2 | **failed**, see below |
| `--daemons 3 --seed 111` | 45,764 | 15 | 0 | passed |
| Chain B, `--seed 112 --speed 2000 --rate 5 --interval 0.5` | 845 | 0 | 1,328 | passed |

Chain A has four 1 MB nodes and opposing routes. It was meant to deadlock, but the reserves kept it
moving. Chain B does: two 1 MB nodes send each other 700 kB submissions through a 400 kB relay.

Three 4-core hosts passed with the faults that [the manual](../docs/internals/history-check.md#results) lists,
and `status` named the silent host in both partitions. A day of Halcyon traffic without clients went
through a partition, a pause and a one-way partition of 12 s each. Its launcher was then killed, its
run directory deleted, and `resume --hosts` completed it with the one-host digest and no restart.

`tune --hosts` on those hosts found a bug. SIGTERM to all processes of one host, as at a shutdown,
ended its workers before its daemon. The daemon reported two trials as failed, so they were not
repeated and `tune` exited with 1. The daemon now closes the connection of a terminated worker. The
same test then gave one warning about the lost host, and exit status 0.

### One unexplained failure

With `--seed 110`, one report receiver recorded nothing in the last 190 s, and 50 bundles had no
outcome. **The cause is still unknown.** The check had discarded the stores, and had recorded neither
the faults' targets nor the client's state.

Established from the ledger, the histories, file times, and a replay of the injector's random stream
that matches all 207 logged faults:

| Seconds | Event |
|---|---|
| 72.9 | The receiver's last process starts. |
| 120.642 | It writes `Acknowledged 440`. |
| 120.705 | SIGSTOP, the last fault aimed at it. |
| 121.23 | Report 441 reaches its node, which commits. (The first analysis put this within milliseconds of the SIGSTOP, and so looked for a race that is not there.) |
| 121.363 | SIGCONT is due. The injector was polling its repairs, and its next fault was on time. |
| to 122.395 | Six more reports arrive. The node serves its other two receivers throughout. |
| 122.395, 124.702 | The node is killed, which closes all connections and drops all claims. |

The ledger has 495 distinct reports for the endpoint. The first 440 are the recorded ones, in order.

| Hypothesis | Evidence against it |
|---|---|
| An exception, and a restart | The log is empty, and a restart would have changed the history's modification time. |
| Exit status 0 through `RunEndedError` | It needs the plan's end or the final `endpoints.json`, which was written 190 s later. The reply with report 441 would also have come first. |
| An endlessly suppressed error, a lost reply, or a stale claim | Every socket wait has a timeout, and the node's restarts force a new connection. Any successful reopening is recorded. |
| A mailbox that recovery rolled back | Seven reports were already unread before the node's next restart. |
| Overlapping pauses | The previous pause of this client was 51 s earlier. |
| A signal to a stale pid | That pid would be at least 47 s old. The injector keeps one for 6 s, and only for SIGCONT. The product signals only itself, its own unreaped children, and groups that hold a lock. |
| The node did not append the reports | The append follows the ledger's REPORT record, unless the submission was reported before. Report 441 had the highest sequence number so far. Without the store, this rests on reading the code. |
| A build that differed from the commit | Its sources were identical. |

*Inferred:* the process stopped executing between 120.642 s and about 121.4 s, for a reason outside
the Python code: a signal from another program, a native crash or hang, or a lost wake-up in the
kernel. The kernel logged no fault, kill or hung task. The client was paused for 5% of the load, and
a failure at a random time would fall this close to the start of a pause about 2% of the time.

Nothing reproduced it on the same build: the sequence above with the same numbers and delays; three
repeats of the seed; 8,800 pauses of clients under load; and 3.8 million cycles of SIGSTOP, a message
and SIGCONT on a multithreaded process that waits in `BlockingConnection.receive`.

What was wrong for certain is that the check could not tell. A client that exited with 0, died by a
signal, stayed stopped, blocked, or repeated an error left no trace. Each of these now fails
`client-alive`, with the process state and stack, and a failed check keeps the stores. The search also
found one silent state in the product, although no tested fault leads to it: a receiver ahead of its
mailbox waited, and would have skipped entries. The node now rejects its request.

## Causes of refusals, and exclusivity

Clients cannot see storage use, so the refusal check recomputes it from the ledger, and the check
samples the disks itself. Its first version accepted any refusal up to 10 s after a full disk, which
covers most of a default run. Now the stated cause must be the true one, and only a mirror's disk gets
that delay.

The simple test of exclusivity, that a second receiver is always refused, is unsound: claims are in
memory, so after a node restart the first receiver to connect has the endpoint. Two receivers
therefore make requests in turn, where each success needs another disconnection.

With a node altered to grant every claim and to refuse 4% of submissions, the check reported all 8
second receivers and all 67 refusals. The audit passed that run. With SIGCONT withheld, the check
failed at the end of the first pause.

| Options | Accepted | Refusals for budget, disk | Second receivers | Result |
|---|---|---|---|---|
| `--seed 201` | 34,099 | 0, 1,583 | 115 | passed the first version |
| `--daemons 3 --seed 202` | 35,047 | 39, 4,220 | 116 | passed the first version |
| `--seed 203 --rate 200` | 52,040 | 0, 2,868 | 124 | passed |
| `--daemons 3 --seed 204 --faults 600 --interval 0.1` | 48,618 | 261, 9,942 | 136 | passed |
| `--seed 205 --full-duration 100 --interval 1 --disk-size 400MB` | 61,377 | 0, 18,474 | 220 | passed |
| Chain B, `--seed 206 --speed 2000 --rate 5 --interval 0.5` | 724 | 69, 208 | 4 | **one false violation** |
| The same, after the fix | 815 | 73, 146 | 2 | passed |
| `--daemons 3 --seed 207` | 44,057 | 265, 1,602 | 127 | passed |

The check had looked in the ledger for an external bundle's payload size, but a node records the size
of the whole bundle. With that fixed, it finds the saved run's refusal: 213 kB, with 550 kB of 1 MB
in use and a slot to keep free.

## Repeat on dedicated machines

190 checks ran one at a time on 4-core virtual machines, with the compiled core. None lost, duplicated
or corrupted a bundle, and none failed `client-alive`. Twelve used `--seed 110`, whose failure thus
remains unexplained. Checks that were in progress when a fix arrived were aborted, and are not counted.

| Code | Runs | Failures |
|---|---|---|
| Before the fixes below | 108 | Bug 9, with `--seed 1024 --daemons 3 --full-duration 30 --disk-size 400MB` |
| With fix 7 | 28 | Bug 9, with seed 2443 and the same options |
| With fixes 7 to 9 | 54 | Bug 10, with `--seed 3443 --daemons 3`; bug 11, with `--seed 3044 --faults 1500 --interval 0.15` |

The manual's table has the other 52 runs of the last row, which include seeds 1024 and 2443. With all
fixes, 16 more runs passed: 3 with the defaults, 12 with `--daemons 3`, five of them with seed 3443,
and one on three hosts with power losses, a partition, a clock step and an old disk.

The history check is paced, so it never reaches `sendfile`. `verification.unpaced_faults` was written
for that path. It found no corrupt payload, but bug 7.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 7 | A node raised "received a frame for plan time" in its past, in 4 of 42 unpaced runs with 10,500 kills. It restarted and the audits passed, but three exceptions fail a run. | A restarted node's earliest send time comes from its peer's greeting. The peer restarted too. The node promised the new connection a horizon from the old greeting, and the new, lower greeting then let it send earlier. | A greeting never lowers that time. |
| 8 | Two of those four were between ground stations of one group. | Reading the group protocol showed two more races. The earliest member may still use a safe time from before another's restart. A member can also die between writing a frame and posting it. | The restarted member takes its earliest send time from the others' published clocks, and posts mail to all of them. |
| 9 | After an old disk was restored, a run stalled for good. Relays with 2 MB in custody had payload files of over 200 MB, and so had their mirrors. | While its mirror's disk is full, a node declines every block, but still spooled and mirrored it. Declines cause no commit point, so the spools were not freed. The next commit exhausted the mirror's reserve before the frame that frees them. | No block is spooled while either disk is full. |
| 10 | 9 `link` violations in wall time, each of about 75 ms. The audit passed. | A daemon and the launcher were paused as the paced clock was distributed. The histories show one host 122 ms late from then on: a clock was copied once, and never corrected. | A delay can only make a copy late, so the launcher advances hosts to the most advanced clock. |
| 11 | A restarted node could not bind its TCPCL port. | A fault of the check: it assumed that ports 20,000 to 27,999 are not ephemeral, but these machines use 16,384 to 32,767. *Inferred:* a retrying client got that port, and connected to itself. | The check reads the range. |

Bugs 7 to 10 have tests that fail without their fixes. The races of bug 8 are shown only by those
tests: with fix 7 alone, 36 unpaced runs had no exception, so bug 7 may explain all four. With both
fixes, 24 runs with 3,600 kills had none.

Two more failures came from running four unpaced checks at once on machines with 22 GB free. Sources
with unlimited budgets refused submissions, which changed one digest, and `mirror_crash_points` got no
extent. With free space, the digest was equal and all 1,664 crash points recovered.

Seen and not changed: a sender keeps retransmitting to a neighbor whose disk is full, because the
neighbor's signals advertise a free budget. One relay declined 6,221 runs of bundles in 800 plan seconds.

## Recovery of a relay with a million bundles

`python -m benchmarks.relay_recovery`: seconds from SIGKILL until the relay has accepted and
forwarded a new bundle, three kills each, on the loaded machine. The target is 5 s.

| Backlog | Seconds |
|---|---|
| One flow | 0.42, 0.47, 0.49 |
| 10,000 flows in 50,000 pieces | 1.86, 2.00, 1.48 |
| 10,000 flows in a million pieces | 5.63, 6.48, 5.99; compiled 6.44, 4.48, 5.50 |
| A million client bundles | 46.1, 50.1, 60.5 |

The second row was meant to be the fragmented case, until counting its placements showed that the
source batches each flow for 30 s. The third row decodes and applies two million records. Opening
that store, timed alternately:

| Version | Seconds |
|---|---|
| Before | 4.04, 5.64, 6.05 |
| Merge consecutive holds while decoding | 4.06, 5.50, 4.87 (within the noise) |
| Also index a run's placements in one step | 3.20, 3.80, 3.72 |

Client bundles missed the target tenfold. Each has its own header, so each costs a holding, a timer, a
placement and a routing decision: about 50 µs, of which routing is 43% in a profile. Disabling the
garbage collector changed 5.7 s to 5.5 s at 100,000 bundles, which is about the number that meets the
target. [Lazy recovery](lazy-recovery.md) later closed that gap.

## Results of the first release

All promises held in these runs, with the compiled core. Each had a 4-core virtual machine to itself.
The figures are totals, and a bundle can be both delivered and reported.

| Options | Runs | Kills and pauses | Full, old, empty disks | Accepted | Delivered | Reported |
|---|---|---|---|---|---|---|
| none | 26 | 5,200 | 182, 0, 0 | 986,532 | 870,126 | 125,480 |
| `--rate 200` | 4 | 800 | 28, 0, 0 | 255,347 | 224,641 | 32,930 |
| `--full-duration 100 --interval 1 --disk-size 400MB` | 1 | 200 | 8, 0, 0 | 72,027 | 63,475 | 9,197 |
| `--scenario` with three small stores and opposing flows | 3 | 600 | 22, 0, 0 | 2,960 | 2,914 | 71 |
| `--daemons 3` | 10 | 2,000 | 56, 60, 58 | 471,303 | 413,676 | 61,472 |
| `--daemons 3 --full-duration 30 --disk-size 400MB` | 7 | 1,400 | 39, 42, 40 | 384,756 | 331,051 | 56,045 |
| `--daemons 3 --faults 600 --interval 0.1` | 1 | 600 | 18, 19, 19 | 70,591 | 61,429 | 9,687 |
| `--hosts`, see below | 1 | | 0, 1, 1 | 69,918 | 61,779 | 8,788 |

The three hosts were 2-core virtual machines, and the clients ran on a fourth. They had 5 power
losses of one host and 3 of all; three partitions, one of them one-way; clock steps of an hour; a disk
at 60 IOPS; a restored old disk; and a host that was destroyed and replaced. Without clients, two
scenarios with real payloads kept their one-host digests on three hosts through pauses and partitions.

Two more runs of this series failed, and their [causes](#repeat-on-dedicated-machines)
are fixed. An older run failed `no-loss`, and [its cause is unknown](#one-unexplained-failure):
a receiver recorded nothing after a pause, although the 50 missing reports had reached its node. The
evidence suggests that its process stopped running, which `client-alive` detects. That did not recur
in 190 runs.


## Backlogs, small relays and kills

Five nodes, two relays of 1 and 1.5 MB whose downlinks are mostly closed for the first 4,000 s, 400
submissions a second per client, and 40 faults per run. Nodes restarted with up to 5,250 bundles.

| Found | Cause |
|---|---|
| A restarted source spun without end, in 1 of 13 runs | A recovered slice had bundles of two traffic classes. Each missing credit for the other class caused a new plan in the same instant. |
| Nodes died of an assertion, in 2 of 2 runs with 16 MB sources | A client freed storage, and a passive frame arrived before the event that advertises it |
| Refusals at 97.5% of a store | The lent headroom was added to the reserve, instead of counting toward it |
| Refusals from 79% of a store, in 5 of 7 runs with 16 MB sources and one with 40 MB | Submissions left the [whole expedited reserve](storage-rule.md#submissions-and-the-expedited-reserve) |

## Repeat after checkpoints, packed headers and late binding

Compiled builds on eight-core VMs, two or three checks at a time.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 9205 | `extract` raised `AttributeError`, so 762 bundles were not saved | Since 87820de, a report that a remote host had exported was decoded with a list as its subject. | The product |
| 9303 | A report said "it was not delivered" of a bundle that a receiver had read | The unacknowledged copy was damaged afterwards. | The product: damage at the destination denies no delivery. |
| 9303 | That bundle was read again, marked as corrupt | It had no mirror. | The check allows this only without mirrors. |
| 9205, 9208 | The audit failed with mirrors and `--damage` | Since 3447d25, a flow's damaged payload fails it by design. | The check requires exactly as many violations as such repairs. |
| 9205 | Bulk overtook an expedited bundle | A coordinator's death restarted the destination, which lost a block. The scenario was meant to have no restart. | It omits that fault on several hosts. |
| 9205 | The external client failed an assertion | The stopping node's SESS_TERM crossed its own. | The client reconnects. |
| 9214 to 9216, 9219, 9220 | 1 to 102 unjustified refusals, with 16 MB sources | See below | The check |

The refusals had two causes. A source leaves space for the largest expedited submission that waits for it, as documented.
Lowering the limit by the largest client payload would excuse that at all times. The check instead finds, for each
refusal, the expedited submissions that were undelivered then.

The first version charged those in the smallest fragments, a quarter too much, and every run passed. A unit test showed the
slack. With exact charges, 40 refusals of seed 9215 were unjustified again. The source had charged flow submissions that it
had not recorded yet, a restart forgot them, and it then refused them. The check now counts them until that restart.
All five saved histories pass with both terms.

The manual's table has seeds 9401 to 9408, which ran before the report's fix. After it, all six scenarios passed
again with seeds from 9501. `--hosts` was not repeated.

## Repeat at 19adb67

The compiled build on one eight-core VM, three checks at a time beside two runs of `verification.exact_recovery`.
All promises held, and no run was repeated. `--hosts` was not run.

| Seed | Options | Kills and pauses | Accepted bundles |
|---|---|---|---|
| 26101 | None | 200 | 21,191 |
| 26102 | `--full-relay` | 80 | 6,298 |
| 26103 | `--damage --no-drain` | 80 | 7,479 |
| 26104 | `--daemons 3` | 200 | 29,785 |
| 26105 | `--daemons 3 --full-relay --damage --no-drain` | 80 | 8,244 |
| 26106 | `--scenario` with two small relays and 16 MB sources, `--rate 400` | 80 | 8,472 |
| 26107 | The same with `--daemons 3` | 80 | 16,093 |

All 30 runs of `verification.exact_recovery` on one day of Halcyon, from seed 261,000, were equal.

## Results of the fourth release

All promises held in these runs of the compiled build, one per row.

| Options | Faults | Accepted bundles |
|---|---|---|
| One machine | 200 kills and pauses, 7 full disks | 33,221 |
| `--full-relay` | 80 kills and pauses, 4 full disks | 5,928 |
| `--scenario` with two small relays and full 16 MB sources, `--rate 400` | 80 kills and pauses, 3 full disks | 13,278 |
| The same with `--daemons 3` | 80 kills and pauses; 2 full, 3 empty and 3 old disks | 34,393 |
| `--daemons 3` | 200 kills and pauses; 5 full, 5 empty and 5 old disks | 40,350 |
| `--daemons 3 --full-relay --damage --no-drain` | 80 kills and pauses, 3 full disks, 13 payload corruptions | 8,875 |
| `--damage --no-drain` | 80 kills and pauses, 3 full disks, 10 payload corruptions | 8,903, of which 64 were reported corrupt |
| `--hosts`, three virtual machines, an earlier build | Two power losses of all hosts and one of a single host; a partition | 13,128 |

## Power losses and epoch changes

Voters and witnesses added promises that the check could not break. It began an epoch only for an empty disk, never omitted a host,
and its "host crash" kept the page cache, so a missing sync was invisible. It now has the [host faults](../docs/internals/history-check.md#faults).
With `os.fdatasync` replaced by a no-op, a check with 30 kills and pauses fails `no-loss` for 36 bundles, and `witness`.

| Attempt | What went wrong |
|---|---|
| Shut the file system down, unmount it and mount it again | Another mount namespace kept the old superblock, and the new mount reused it. A copy of the image is mounted instead. |
| Restore a backup, or delete a disk's filler, without a sync | The next power loss undid the repair: a truncated `assignment.json`, and a voter whose disk stayed full. The product refused both with the cause. |
| Begin the next fault when the state is `running` | The state was `running` while `resume` had not yet replaced an empty mirror host. That was a fault of the product. The check also waits for each mirror's frames. |

It found one more fault: a warning that a full disk refused left a traceback of `logging` in a node's log. Both are fixed.

All promises held in these runs of the compiled build at 1fdb0be8, on a loaded machine. `--hosts` was not run.

| Seed | Options | Kills and pauses | Power losses | Empty, old disks | Omissions, minorities, lost directories | Accepted bundles |
|---|---|---|---|---|---|---|
| 9201 | `--daemons 3` | 90 | 9 | 3, 3 | 3, 2, 3 | 35,503 |
| 9202 | None | 100 | 6 | | | 9,264 |
| 9203 | `--daemons 2` | 45 | 4 | 1, 1 | 1, 1, 0 | 5,019 |
| 9204 | `--daemons 3 --no-mirror` | 45 | 3 | 0, 2 | 0, 1, 0 | 7,884 |
| 9205 | `--daemons 3 --voter-only` | 45 | 6 | 2, 2 | 1, 1, 2 | 6,920 |
| 9206 | `--daemons 3 --full-relay --damage --no-drain` | 60 | | | | 5,691 |

A real Halcyon week, spread over three loopback daemons with `--require-delivery`, delivered its 678,426 bundles and 42.1 GB with the
digest of an in-process run (a73c0a96).

### Tentative releases

An unpaced run of seven nodes, with fragments, expiry, outages and, in most runs, scripted crashes, was paused 790 times on a loop device. Each time, a
copy of the image was mounted and its stores were read. No bundle was missing from all stores, and no copy had left a store before
the next hop's was there. In 184 images that would have been false with the tentative releases applied.

Two images had held copies with wrong bytes. One was of a node that was being recomputed, and was marked `unwritten_payloads`. The other
was not kept, and did not recur in 95 images of the same scenario. *Inferred:* the device was written during its copy. The last 273 images were
copied again if that had happened, which 15 times it had, and none of them had wrong bytes.
