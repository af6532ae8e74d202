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
