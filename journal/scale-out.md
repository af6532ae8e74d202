# Scaling out

## Problem

The 1,000-node `stress` week, with real payloads and mirrors, should take 10 minutes on 16
eight-core hosts, and 16 hosts should be 2.5 times as fast as 4. **Both targets are missed.**
The week takes 15.6 minutes, and 16 hosts are 1.2 times as fast as 4.

All figures are from `benchmarks/scale_out.py` with a compiled build, on eight-core VMs. Their
traffic goes through tunnels that use their own cores (round trip about 2 ms, one TCP stream
190 MB/s). Their speed varies by up to a factor of 2, between VMs and from minute to minute: one
configuration gave 915x and, minutes later, 765x.

| Code | Traffic | Hosts | Start | Replay | Collection and audit | Total | Digest |
|---|---|---|---|---|---|---|---|
| After | 7 days | 16 | 17.8 s | 890 s | 26.1 s | 934 s | `2feec114` |
| After | 1 day | 16 | 9.0 s | 122 s | 8.9 s | 139 s | `f48d8ccf` |
| After | 1 day | 4 of the 16 | 12.5 s | 144 s | 10.3 s | 167 s | `f48d8ccf` |
| Before | 1 day | 16 | 10.2 s | 153 s | 9.5 s | 173 s | `df681923` |
| After | 1 day | 16 | 10.7 s | 125 s | 9.3 s | 145 s | `f48d8ccf` |

These ran in this order on the same VMs, with seed 5, and delivered every byte. "After" has the changes
below, and the other work of that time. The week's median over 10 s intervals was 699x (429x to 837x).
A first attempt at it was abandoned at about 470x, because the hypervisor took 26% of the ground host's
CPU time; the ground nodes then went to one of the fastest of the 16 VMs.

On other VMs, the earlier code took 1,104 s for the week on 16 hosts. One day took 172 s on 16 hosts,
177 s on 4 of them, and 285 s on 4 slower ones.

## What binds

The 100 ground nodes share a host, and every payload byte passes through it. During the week, at
about 700x, that host had 5.0 of 8 cores busy, received 134 MB/s and wrote 487 MB/s. The target
needs about 1,100x, which extrapolates to all 8 cores without any idle time. On 16 hosts the others
have at most 2 busy cores each.

The ground nodes advance within a lookahead of 1.15 s of each other, so stations and hubs take
turns. We sampled the group's table for the member with the earliest time. Wall milliseconds per
120 plan seconds, which is one custody signal period:

| Earliest member | Before, 6 hosts (473x) | After, 16 hosts (892x) | What remains |
|---|---|---|---|
| One of 76 stations | 91 | 42 | Bursts that fill the cores, because all relays flush at the same time |
| One of 4 hubs | 93 | 59 | One core each; about 30% of their CPU time moves payload bytes |
| One of 20 centers | 70 | 30 | Six commands, each of which waits for its mirror before it leaves |

"After" is one of the faster samples. The target allows 109 ms in all. Events take only a third of a station's CPU time; the rest is
sockets, payload writes, commits and synchronization, spread over about 270 wake-ups of all stations
per 30 plan seconds.

A factor of 2.5 would need the ground network spread over several hosts, and that is slower (below).

## Changes that were kept

Speed from 1.5 to 4.5 plan hours, and the ground host's CPU time per 30 plan seconds. Each row adds
to the previous one; each value is one run.

| Variant | Hosts | Speed | CPU, ms |
|---|---|---|---|
| Before | 6 | 473 | 274 |
| Coalesced frames; only signals wait for a signal's commit | 6 | 577 | 222 |
| `malloc` thresholds | 6 | 619 | 205 |
| The same | 9 | 695 | 187 |
| Two hosts reserved for the ground nodes' mirrors | 9 | 706 | 192 |
| Early signal commits | 9 | 819, 761 | 174, 183 |
| Early mirror send | 9 | 915, 765 | 158, 174 |
| Robust mutex | 16 | 753 | 184 |
| Two horizons per light time instead of four | 16 | 892 | 166 |

"Before" gave 448x on the nine hosts. From the third to the seventh row the hubs ran without
`SCHED_BATCH`, which later proved irrelevant. The steps after the early commits are within the noise.

- **Coalesced frames.** A receiver cannot process a frame until a later horizon arrives, so on a
  long-delay link frames wait for that horizon's message, up to 1 MB. A signal in it starts its
  commit only then, and that commit no longer holds back the node's frames on other links.
- **`malloc` thresholds.** Large frames were read into newly mapped pages. Without the thresholds,
  the seventh row gave 634x and 203 ms.
- **Mirror placement.** We guessed that the local syncs were the slow part of a commit. At a center
  the means were 1.1 ms for the handoff to the thread, 1.8 ms for the payload sync, 1.4 ms for the
  log sync, and then 7.3 ms more for a mirror on a loaded host (median 3.2). The ground host now
  holds no mirrors, and its own go to hosts without nodes. The centers' stall at signal time fell
  from 12 to 5 ms per period, though the speed hardly changed in that pair of runs.
- **Early signal commits.** The last blocks that a signal confirms arrive almost one aggregation
  period before it is due. On low-delay links the commit now starts 28 s early, and has been synced
  and mirrored when the signal leaves. The stall of hubs and centers at signal time fell from 17 to
  4 ms per period. Commit points moved, so digests changed.
- **Early mirror send.** The frame goes to the mirror before the payload sync. A node killed in
  between is restored from its mirror ([mirroring.md](mirroring.md)), so only stores with up to
  256 MiB of payloads do this. Its gain alone was not resolved.
- **Robust mutex.** The group's file lock took 4% of a station's CPU time
  ([synchronization.md](synchronization.md)). Its gain alone was not resolved either.

Cost on one machine: median seconds of three alternating runs, on three eight-core VMs per row.

| Plan | Before | After |
|---|---|---|
| `stress`, 200 nodes, 0.2 days, virtual | 10.6, 12.8, 11.9 | 10.1, 11.0, 10.9 |
| Halcyon, 0.4 days, real | 7.6, 9.6, 12.1 | 8.4, 10.1, 10.0 |
| Halcyon, 3 days, virtual | 9.9, 6.8, timed out | 9.8, 13.4, timed out |

The second VM of the last row slowed down during the series, to 17 s for both builds.

## Options that were rejected

### Scheduling

Separate runs suggested that pinning gains 20%. That was noise. Alternating the variants every 0.6 s
within one run, 17 times each, with a standard error of 20x to 36x:

| Variant | Speed |
|---|---|
| `SCHED_BATCH` for all (kept) | 772 |
| Each node pinned to a core | 787 |
| Hubs with wake-up preemption | 756 |
| Both | 783 |
| Both, other nodes at `nice` 10 | 768 |
| Both, commit threads with wake-up preemption | 723 |
| Hubs and commit threads with preemption, other nodes at `nice` 10 | 761 |

Idle-priority busy loops that keep the virtual CPUs from halting gave 837x in one run.

### Small variants

`experiments/alternating_variants.patch` switches variants every 30 plan minutes in an orthogonal
pattern. Change in wall time, by regression over 48 intervals on 16 hosts; the standard error is 4%.

| Variant | Wall time |
|---|---|
| Two horizons per light time (kept) | -6.1% |
| No early writeback of payloads | -3.1% |
| Four times the events per step | -3.0% |
| Spinning hubs | -2.1%, for 23% more CPU time |
| Coalescing up to 200 kB only | +3.0% |
| A switch that does nothing | +3.3% |

### Splitting the ground network

This was measured before the changes above.
Splitting the ground group by hub subtree (`experiments/split_ground_group.patch`) is slower. On
eight hosts it gave 366x in two parts and 334x in four, against 464x whole. The hubs form a cycle,
around which horizons advance 1.15 s per network message; in four parts, the hub with the earliest
time was waiting for 87% of the wall time.

### The first attempts

Speed from about 20 s to 40 s of a run, on three sets of five hosts:

| Variant | Set 1 | Set 2 | Set 3 |
|---|---|---|---|
| Baseline, two runs | 430, 412 | 478, 418 | 518, 550 |
| `SCHED_BATCH` (kept) | 415 | 532 | 656 |
| `SCHED_BATCH`, inline commits | 532 | 446 | 665 |
| Inline commits, mirror frame sent before the payload sync | 522 | 508 | 574 |
| The same, with `SCHED_BATCH` and higher `malloc` thresholds | 621 | 436 | 567 |
| Inline commits, higher `malloc` thresholds | | 511 | |
| `SCHED_BATCH`, hubs at a higher priority | 514 | | |
| The same, with inline commits and spinning hubs | 466 | | |
| Bound, unsafe: payloads never synced | | | 564 |
| Bound, unsafe: no frame waits for a commit; `SCHED_BATCH`, priorities, `malloc` | 620 | 434 | 632 |

`SCHED_BATCH` gained 14% on average, which is near the noise; it was kept because it is one call.
Inline commits are in `experiments/early_mirror_send.patch`. From the two bounds we concluded that
commits were not worth optimizing. That was wrong: whole-run speeds were too noisy to show what
sampling the group's table showed at once.

| Four hosts, different VMs for each cell | Mirrors | No mirrors |
|---|---|---|
| Real payloads | 356x | 444x |
| Virtual payloads | 802x | 1,020x |

### Not built

| Option | Why not |
|---|---|
| Protocol-aware earliest output times | Traffic is already aligned: stations send to hubs in only 4.8 of the 26 lookaheads of an aggregation period, and the group skips idle time. Stations and hubs would still take turns. Overlapping the commands with the stations' bursts might save 25 ms per period, by estimate, but any frame can cause an immediate transmission (a full block, an expedited bundle, a reroute). |
| Stations on other hosts, or next-event-time exchange across hosts | Each period's 5 MB would cross the network between two rounds, where the relays' bytes now arrive a light time ahead. At 1,100x a period lasts 27 ms. |
| `sendfile` between ground nodes | It would save about 8% of their CPU time by the profile, but the socket would refer to pages that a restarted sender may overwrite. It was built later ([zero-copy.md](zero-copy.md)). |

## Power loss

A host loses its processes and its unsynced writes under full traffic, and its daemon starts about
1 s later. The stall is the longest time in which the slowest node did not advance. All audits
passed.

| Traffic | Hosts | Loss | Restarts | Stall | Undelivered |
|---|---|---|---|---|---|
| 0.4 days | 8 | ground host | 100 | 6.4 s | 4,689 of 571,526 |
| 0.3 days | 5 | ground host | 100 | not measured | 3,856 of 428,651 |
| 0.3 days, fixed | 5 | ground host | 100 | 6.0 s | 0 |
| 0.4 days, fixed | 5 | a Mars host, then the ground host | 368 | 6.2 s | 0 |
| 0.3 days, with the changes above | 16 | ground host, then a reserved mirror host | 100 | 4.4 s | 0 |

## Two LTP bugs

**Claims of two incarnations.** A restarted receiver has lost its partial blocks. The sender added
the new claims to the old ones and closed a session whose block had never completed. On a busy
deep-space link the custody queries then took hours, the station's tracks ended, and the bundles
expired. A session now completes only when one report claims the whole red part.

**Mutual silence.** The first one-day runs expired 470 bundles with no host fault. During a lost
track both ends closed their imports. Afterwards each sent its one probe per round trip for a
session that the other had closed, so a working link stayed silent for hours. A checkpoint of a
cancelled import now resends the overdue cancellation, and the same plan delivers everything (182 s
on 12 hosts). A probe of a closed import whose block was delivered still gets no answer.

## Rounds between hosts

Everything above describes the first release. Unpaced runs now have no mirrors, and coupled nodes can
span hosts: in each round, every coordinator sends every other its next event times and frames.
**The targets are still missed.**

Eight-core VMs with a round trip of 2 ms, whose speeds differ by a factor of 2. Compiled, real payloads,
1,000 nodes, six hours of traffic; whole command, with the replay alone in parentheses. Digests were equal
across host counts, and every byte was delivered.

| Plan | 1 host | 4 hosts | 12 or 16 hosts |
|---|---|---|---|
| `stress` | 245x to 284x | 57, 58, 70 s (38, 39, 46) | 56 s (31), on 2 of 12 |
| `solar-system` | | 120 s (91) | 76 s (49), on 3 of 12 |
| `constellation` | 99x | 110x and 150x, on two sets of VMs | 236 s (215), 110x, on all 16 |

The one-host speeds and the 150x are samples of unfinished runs, from before the interpreter lock fix in
[synchronization.md](synchronization.md); the 110x on 4 hosts was cut off during its audit.

**What binds.** In a split constellation, a round advances 1.05 plan seconds and takes 4.5 ms on 4 hosts
with virtual payloads, 7 ms with real ones, and about 9 ms on 16 hosts. A host spends a quarter of that on
its own nodes, and the rest waiting for the network and the slowest other host. Skipping idle time gains
nothing, because some node beside a cut has an event in every second. A week in 300 s needs 0.5 ms per
round, half of the one-way delay. Only a larger lookahead would do that: a promise by the protocol that
most events cannot cause forwarding. In `stress` and `solar-system` the largest coupled part, 30% to 45% of
the load, stays on one host.

| When a host starts the next round | Plan seconds per round | Speed |
|---|---|---|
| Once none of its nodes can run | 1.2 to 1.4 | 92x |
| Once all have passed the last round's earliest time plus one lookahead (kept) | 1.03 | 149x |

**Halcyon.** One day split over 3 hosts takes 104 to 121 s, so placement keeps it on one. Alternating, a
fixed host took 21.5, 19.3 and 21.9 s, and the choice among three 27.8, 27.2 and 27.1 s. The probable cause
is that placement measures processors, whereas the disk binds.

**Host speed.** The mean of a 0.15 s loop gave equal VMs from 631 to 2,371 nodes. The fastest of 60
repetitions varies only twofold.

**Trials.** 24 Halcyon trials took 37.6 s on one host, and 288 took 54.3 s on 12: 8.3 times the rate.

**10,000 nodes.** Six hours of `stress` traffic with virtual payloads took 823 s on 7 hosts: 95 s to
load and start, about 45x under traffic, and 50 s to close and audit. Every byte was delivered, and the
hosts used 85 GB. The ground network was split, so rounds bind; in a similar run, half of the cores were
idle. A whole day was not run.

## The floor of a round

Eight-core AMD EPYC VMs, compiled, virtual payloads, equal weights. The hypervisor took up to 16% of a VM's time, and
one configuration ranged from 151x to 230x within 20 minutes.

A round of `constellation` (1,000 nodes, 6 h, seed 11) on 4 hosts took 4.6 to 5.5 ms and advanced 1.07 plan seconds. An empty
exchange (`benchmarks/empty_exchange.py`) between the same idle VMs took 1.64 ms, with a median of 1.24 and a p99 of 8.3.
Timers in one coordinator, over 10 s with a mean round of 4.6 ms and 34 grants:

| State | ms per round |
|---|---|
| The round is complete, and local nodes run up to its target time | 1.1 |
| The next round is in flight, and nodes further from the earliest event still run | 1.35 |
| It is in flight, and no node can run | 2.2 |
| Within those: decoding and relaying messages; applying the round; building and sending the next | 0.15; 0.15; 0.4 |

Interior nodes therefore already overlap the exchange. A round lasts for the network's delay plus the *slowest* host's work.

`experiments/round_variants.patch` switches variants by the wall clock, in an orthogonal pattern. Change in wall time per plan
second, by regression; the digest was `cd3f1f6c` with and without it.

| Variant | 4 hosts, ± 4.4% | 4 hosts, ± 3.1% | 15 hosts, 1 h, ± 2.3% |
|---|---|---|---|
| Start a round when the nodes beside a cut have reached the target, without the interior ones | -2.6% | -3.8% | 0.0% |
| Grant the nodes that the round waits for first | +0.7% | +0.8% | -0.2% |
| Leave the scheduler as soon as the target is reached | -3.0% | -4.5% | -1.5% |
| The coordinator polls the network instead of sleeping | -8.2% | -2.1% | -1.1% |
| No minimum period between the rounds of a busy host | -0.1% | +4.8% | +1.0% |
| Wait for two lookaheads | +11.1% | | |
| Slots poll for 6.5 ms, so that no core halts during a round | | +14.2% | +1.5% |

No gain exceeds two standard errors, so none was kept. We had guessed that halted cores were the cost; polling was worse.
The mean rounds of these three runs were 6.5, 6.9 and 8.2 ms. The last followed these empty exchanges directly:

| Hosts | Peers | Bytes | Mean ms, in the order of measurement |
|---|---|---|---|
| 4 | 3 | 0 | 1.95, 1.37 |
| 4 | 3 | 20,000 | 2.45 |
| 16 | 15 | 0 | 11.2, 5.85, 5.80 |
| 16 | 15 | 5,000 | 11.1 |
| 16 | 2, in a ring | 0 | 4.71, 2.50 |

We had taken the one-way delay for the floor. On 16 hosts it is four times that, and a real round is within 1.4 times of it.
On 4 hosts a round is about three times the floor, **which misses the target of 1.5**.

| Not built | Why not |
|---|---|
| Exchanges between neighboring hosts only | The ring bounds the gain at 3.3 of 8.2 ms on 16 hosts. That needs a placement with two neighbors per host, and without the global snapshot, idle time is no longer skipped in one step ([synchronization.md](synchronization.md)). |
| A compiled exchange | All coordinator work outside the scheduler is 0.7 of 4.6 ms, and that includes TLS, system calls, and the search and relay that are compiled already. |
| Sending only the changed event times | With 10,000 nodes it saves 0.5 ms of a 17 ms round on 4 hosts, and adds state to each connection. |

## 10,000 nodes

**A collection that never ended.** The first trial exported and collected its ledgers again every 12 s or so, until it was killed.
After 5 s without progress, a poll inspects processes, which clears the pids of closed nodes. The check after the collection took
that difference for a restart. With 10,000 nodes, polls are 3 s apart, so closing easily counts as a stall.

**Cost tables.** `stress` has 4,713 tables per epoch of 3.9 h, each of 260 kB and 13 ms. Every host built all of them, 80 plan
minutes ahead, into a cache that held 50 minutes' worth. That took a core per host, and nodes still built their own.
With a cache of 256 KiB per node, and only the tables that a host's nodes use, the first two plan hours on 4 hosts took 34 s instead
of 58 s (one run each; the two changes were not measured separately).

**Start and audit.** Seconds for one hour of `stress` traffic (seed 5) on 4 hosts. The launcher's parts are from a sampled run.

| Stage | Seconds | Parts |
|---|---|---|
| Input and placement | 25.5 | Loading 3 million contacts, placement and routing tables, in the ratio 10 : 9 : 6 |
| Start | 39.9 | Upload 5; about 30 to fork and initialize the 3,184 nodes of the fullest host |
| Closing, export and collection | 18.5 | Half of a worker's samples read the stores' active segments, once to export and once to audit |
| Audit across nodes | 10.7 | Not profiled |

The launcher sends the input to every host, so file transfers are now compressed: 155 MB instead of 567, for 1.5 CPU seconds
per host. The gain in time was not measured by itself.

**`multihomed`** (seed 11; the suite's command line stops at 3,000 nodes, so its function was called directly) ran at 24x on
4 hosts, for 30 minutes of traffic, and delivered everything. A round took 17 ms and advanced 0.5 plan seconds, so half of the rounds
probably start at their 20 ms timeout, during a long event. We suspect first builds of cost tables, but took no profile. Applying a round
took 1.1 to 1.5 ms on every host. The fullest hosts had 3 GB of memory left.

**Placement on 16 hosts is wrong for `stress`.** It estimates 670 s for the day with the ground network split, and 1,053 s with
that network on one host. Split, a round takes 14 ms instead of the estimated 8.6 and advances 0.93 s: 66x, with two thirds
of the cores idle. That run was abandoned after one plan hour.
With `choose_groups` edited to keep the ground network whole, the day ran on 13 of the 16 hosts at 151x (82x to 222x over 10 s).
It took 740 s: 35 for input and placement, 38 to start, 611 to replay, 40 to collect and 17 to audit. All 14,290,729 bundles were
delivered (digest `a015cee6`; one run). Four hosts ran the first hour at 197x, so **16 hosts are not twice as fast as 4, but slower.**

The estimate is not corrected. Adding 6 or 10 ms to its round does not change the choice: it counts 86,000 rounds for both
placements, whereas a round with the ground network whole advanced 3.2 s. It also charges that host 833 s of work, more than the whole replay took.

**A paced run with mirrors did not start on 4 hosts** ([fixed since](bugs/mirror-connection-overload.md)). About 2,500 nodes connect to each daemon at once, time
out after 5 s and retry within 0.5 s. After 160 s, every listen queue was full (4,096), each daemon used about two cores, and status
requests timed out too. The retries need a growing timeout and backoff, or the daemon a limit on concurrent connections. It was not run on 16 hosts.
With `mirror = false`, the run started, and held 60x in its third plan hour, after the traffic had ended, with a lag below 40 ms.
It was not audited, and no power loss was injected.

## A larger `processing_delay`

`constellation`, 1,000 nodes, 6 h, seed 11, virtual payloads. The 3-host runs alternated, and each setting repeated its digest; that of 1 s
is the digest of 4 hosts. The other columns are from an earlier build, on VMs with a round trip of 3 ms. Seconds of replay:

| Delay | 3 hosts | Digest | Mean hops | 4 hosts | 15 or 16 hosts |
|---|---|---|---|---|---|
| 1 s | 103 | `cd3f1f6c` | 7.12 | 150, 197 | 188 |
| 10 s | 42, 38, 45 | `2577eddb` | 7.02 | 51, 53 | 37 |
| 30 s | 29, 32, 29 | `e0854291` | 6.67 | 36, 38 | 23 |
