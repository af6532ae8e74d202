# Links for other software

Everyone who tested an export first wrote a UDP relay, and ours ignored rates and actual contacts.
`lighttime links` replaces it. The runs below used ION 4.2.0, HDTN f92cec5c and uncompiled `lighttime`,
on the loopback of eight-core VMs.

## Design

| Problem | Options | Choice |
|---|---|---|
| The channel | `Channel`, which needs LTP bursts and a node's context; a queue of datagrams | The queue, with the same cursors, loss models, capture files and audit lookups |
| The relay's clock | Under libfaketime, as before; outside it | Outside, so that it measures its own errors. The script prints the time until the epoch. |
| A datagram's time | When Python reads it; the kernel's timestamp | The kernel's. Otherwise an overloaded relay passes its audit. |
| Stopping ION | `ionstop` and `killm`; PID, IPC and mount namespaces | Namespaces. `killm` ends every ION on the machine. |
| Arrival times | Polling the directories; file times | File times, read outside libfaketime |
| A datagram outside a window | Hold it; drop it | Drop it. Holding would hide that HDTN transmits into gaps. |

`faketime` waits for all descendants, so the first script never ended. Its status now comes through a pipe.

## Faults that the runs found

| Symptom | Cause | Change |
|---|---|---|
| At 100x, ION delivered about 3,100 of 7,856 | It abandons a route search after 250 ms of its clock: over 180,000 times, with 3,208 contacts. Even at 10x it did so 14 times in 2 h. | One contact per pass, 328 in all: 10 abandoned searches, and 6,671 delivered |
| A track sent 1,052 checkpoints for 241 blocks, and acknowledged 2 reports | Its range fell by 1 s between adjacent contacts, and screening discarded the second contact | `m screening n`: on a minimal plan, 20 of 20 instead of 0 |
| After a silently lost pass, about 230 bundles never arrived | ION cancelled the sessions, and takes no stewardship of anonymous bundles. Only those are never fragmented by `bpsendfile`. | None; the export states it |
| HDTN's science was 5% to 8% slower than its upper bound | After the last retry of a ping it waits the timeout plus 5 s, not the larger of them. Its `bpsendfile` also holds each file for 3 s. | The sum in the model, and files 3 s early: 25% to 36% below the bound |
| HDTN's commands took 170 s, against 100 s | A node reroutes only when its own links change. Commands looped between a station and an orbiter for 60 s. | None; the export states it |

## Wrong guesses

- **Real-time priority reduces delay errors.** On two links of 10 ms, 3,746 of 7,433 datagrams were over
  0.1 ms late with `chrt --fifo`, and 661 or 1,264 without it, on another VM.
- **The errors are an artifact of timing after `sendto`.** The receiver's kernel timestamps give a median
  of 45 us, against 74 us recorded, and the same maximum of 13 ms. The tail is scheduling.
- **HDTN needs only another libfaketime mode.** At 5x it delivered 20 of 255 with the threaded library,
  and none without the monotonic clock or its workaround. `--speed` is refused for it.

## Scaled Halcyon in ION

`python -m verification.scaled_halcyon DIR --seed 101` divides the rates and the science by 20. Exports
are from `tune --plan-only`. Each figure is one run. A whole day at 10x, which takes 144 min, was not run.

The first 6.5 h at 10x, with merged contacts and screening still on, passed the audit. The trunks of
15 min were late by at most 16 ms of wall time, or 0.02%. The proximity links of 4 to 12 ms were late by
up to 26 ms, and nearly all their datagrams missed 1%, which is 4 to 12 us. So did 9% on the ground links.

| ION (predicted) | Delivered | Median latency | p90 | Maximum |
|---|---|---|---|---|
| Bulk | 1,064 (1,062) | 45.0 (45.0) min | 1.28 (1.27) h | 2.24 (3.27) h |
| Normal | 657 (663) | 36.1 (36.5) min | 1.11 (1.09) h | 1.53 (1.54) h |
| Expedited | 60 (59) | 39.9 (41.5) min | 1.28 (1.33) h | 1.78 (1.80) h |

| Difference above 5% | Explanation |
|---|---|
| Maximum bulk latency, -32% | The model's waits. Without them it is 2.24 h too. |
| rover2's three links, -20% to +10%, and four links after them, -18% to +27% | ION's router sent 2 MB through other orbiters. rover2's total is 35.0 (35.2) MB, and rover1's 37.3 (37.1) MB. |
| Links without science, -5% to -100%, each by under 0.1 MB | The model sends custody signals, and ION none. |

With a contact per row, 8 h at 10x delivered only 741 of 1,429 predicted bulk submissions.

Whole days ran faster, on a VM with other runs. All three **failed the audit**: stalls of 40 to 111 ms made
0.2% to 0.4% of the datagrams later than 0.6 s of plan time. The trunks stayed within 1%.

| Speed | Screening | Delivered, of 7,456 predicted | Median bulk latency |
|---|---|---|---|
| 100x | On | 6,671 | +32% |
| 60x, 4 MB receive buffers | On | 6,805 | +12% |
| 100x, 4 MB receive buffers | Off | 7,150: bulk -5.1%, normal -2.7%, expedited -2.8% | +30% |

In the last, about 200 of the missing submissions date from around the silently lost pass. The excess bulk
latency grows with the speed, so ION probably does not keep up at 60x; its cause was not isolated.

## Five nodes in HDTN

`verification/testbed/five-nodes.toml` in real time, with the relay under `chrt --fifo`, delivered 255 of
255, as did two earlier runs without it. The audit passed. Links of 4 s were late by at most 0.17%.

| HDTN (predicted, without waits), seconds | Median latency | Maximum |
|---|---|---|
| Bulk | 39 (61, 33) | 76 (103, 76) |
| Normal | 38 (61, 32) | 73 (95, 66) |
| Expedited | 18 (41, 12) | 170 (100, 81) |

The wait for a ping lies between the two predictions. The routing loop explains the expedited maximum,
and 82 (36) kB on its uplink. The five links with science are within 1%. The other four are 29% to 66%
below the model, which sends custody signals.

## Datagram rate

`python -m benchmarks.link_rate` sends 1,400 B datagrams for 10 s through one captured link with 1 s of delay.

| Datagrams per second | Runs | Missing | Worst p99 and maximum delay error |
|---|---|---|---|
| 20,000 | 3 | 0 | 1.5 and 6.1 ms |
| 30,000 | 2 | 0 | 2.4 and 6.8 ms |
| 40,000 | 1 | 10%; the audit fails | 1.8 and 25 ms |
