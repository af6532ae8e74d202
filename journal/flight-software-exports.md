# Exports to ION and HDTN

The first exports were written from the manuals, and neither ran. The faults below were confirmed in
the sources of ION 4.2.0 and HDTN f92cec5c. `verification/flight_software.py` now runs the commands
of `docs/exports.md` in both programs.

| Fault | Source | Change |
|---|---|---|
| `wmSize` was a multiple of 8 | `psm.c` requires two words | Multiples of 16 |
| A large block aborts | One transaction segments it, and `sdrWmSize` defaults to 1 MB | 4 kB per segment of the largest block |
| Nodes collide | `ion.c` rejects other keys without `ION_NODE_LIST_DIR` | Keys, name and directory per node |
| Custody signals expire | `cbr.c` passes 3600 as milliseconds | No custody |
| Blocks are cancelled | `getMaxReports` allows only the expected repair rounds | `maxseglossrate 0.99` |
| An HDTN link stays down | Only an answered ping reports an LTP link as up | Ping on, unless the hop is one-way |
| HDTN uses half its window | `ZmqStorageInterface.cpp` halves the pipeline | Twice the limit |
| HDTN delivers nothing | Its router ignores contacts to its own node number | Applications are node N + 1000 |

## Found only by running

- **ION 4.2.0 crashes when a backlog exceeds a contact.** After 92 bundles, routing split one to fill
  the first contact, and `ipnfw.c` then wrote to the original object. Nothing was delivered. ION's
  commit 16fcc46f2, after 4.2.0, addresses it. Clearing `SDR_BOUNDED` would only hide the write, and
  no setting turns the splitting off, so the manual requires `doNotFragment`.
- **ION's link rate follows its disk.** It delivered 273 of 300 and sent about 10 segments a second.
  Block aggregation and `sendmmsg` batches were wrong guesses. The transaction log is truncated per
  transaction, and the disk was busy; on tmpfs all 300 arrived.
- **A fast clock inflates the byte counts.** At 10x and 2 Mbit/s, ION sent 25% more than in real
  time, probably because its receive buffer overflowed. The check now prints the kernel's overflow
  count, and the 10x scenario has lower rates.
- HDTN's `bpsendfile` ignores a file whose name has no extension.

## Link bytes

Each run sent 300 products of 64 kB over two hops with 1% loss and one gap, and delivered each once.
A program's figure is one run; lighttime's is the mean of seeds 101 to 110. Megabytes of LTP segments:

| Run | Rover to orbiter | lighttime | Orbiter to Earth | lighttime | Buffer overflows |
|---|---|---|---|---|---|
| ION, real time, plan-only | 19.554 | 19.651 | 19.553 | 19.657 | 0 |
| ION, 240 s light time at 10x, plan-only | 19.576 | 19.642 | 19.588 | 19.663 | 16 |
| ION, real time, tuned, at a load average near 190 | 19.940 | 19.651 | 19.535 | 19.657 | 91 |
| HDTN, real time, tuned, inside contacts | 20.057 | 19.665 | 20.928 | 19.679 | 0 |

lighttime's figures in the first row are for the tuned settings, and in the second for blocks 5% smaller.

HDTN sent another 7.7 and 7.9 MB into the gaps, because it does not stop the blocks in its pipeline
when a contact ends. The trials do not model that. On the return links lighttime sends about 4 to 5
times as much as either program, under 0.4% of the data, because it still signals custody.

## Predictions that the programs did not meet

The runs above sent one flow and checked only delivery. With priorities, mixed sizes or two services,
both programs lost or delayed bundles that `tune` had validated. The check now sends every flow at
its times and prints latencies beside the prediction.

| Case | Predicted before | Real before | Predicted now | Real now |
|---|---|---|---|---|
| ION, alarms on idle links | 5 s | 1 of 4 arrived | 9.0 s | 4 of 4, 4.2 s |
| ION, alarms behind bulk | 3 s | 19-29 s | 9.3 s | 2.6-3.6 s |
| HDTN, alarms behind bulk | 3 s | 58-78 s | 90 s, refused | 19-80 s |
| HDTN, 900 small bundles beside large ones | All | 520 | 83 s | 900, 73 s |
| HDTN, two services | All | 0 of 5 | 16 s | 5 of 5 each, 7.4 s |

The model is a transformation of the scenario, so the protocol keeps its priority promise and its audit.
`restrictions.py` removes features once. `link_timing.py` changes the contacts of each trial, because
the waits depend on the settings that the search varies; that is how it finds smaller bundles for ION.
Every wait is an upper bound: a false refusal costs less than a false validation.

| Problem | Options | Choice |
|---|---|---|
| ION aggregates every priority | A setting that aggregates expedited bundles; one bundle per block; a 1 s limit | 1 s. The first breaks the priority audit, and the second needs a session per bundle of a round trip. |
| ION does not interrupt a bundle | A transmitter without preemption; a shorter deadline; a longer link delay | The delay. It adds up along the real route and can cost a connection. |
| HDTN has one priority | Version 6 bundles; `ENABLE_BPV7_PRIORITY`; one priority in the trials | The last. The build option only adds a block that storage ignores, and version 6 bundles would still wait for the pipeline, which is at least a round trip. |
| HDTN's link is down until a ping is answered | No ping and unlimited retries; a later start of each pass | The later start. Without the ping, one cancelled session ends the link for good. |
| No back-pressure | Dropping in the protocol; unlimited stores and a check of the peaks | The check. A 2 MB relay passed with back-pressure, and HDTN delivered 19 of 35. |
| Store size | The mean bundle; the smallest; the worst mix of the traffic's bundles | The mix, a fractional knapsack. The smallest bundle alone multiplies every store by up to 16. |
| HDTN sends by expiry | Stated lifetimes; deadline plus a constant; the longest for all | The longest. The second drops late data that the stated lifetime would deliver. |

### Wrong guesses

- **An ION alarm waits for one bulk bundle.** Behind bundles of 20 s it took 41 s, against 26 s predicted.
  The next bulk bundle joins the alarm's block, and LTP delivers whole blocks. With both in the model, the
  search chose 40 kB bundles: 4.0 s, against 6.7 s.
- **HDTN with one lifetime is first in, first out.** At a relay it is in order of creation: a flow that
  arrived first took 128 s, against 70 s. `routing.orders_by_expiry` gives 131 s. The pipeline keeps
  the order of arrival, so one more replay checks that order. A mix of both can in principle be worse than either.
- **`cgr` and `sabr` are first in, first out.** Flows that were deferred until a pass entered the queue
  flow by flow. The search found that, and "cured" an alarm with 20 kB fragments.
- **The confirming run needs no link model.** When samples are periods, it is the only whole run: periods
  predicted 42 s for 2,000 small bundles, and HDTN took 71 s.
- **Small bundles need padding for the programs' headers.** For 100 B, trials send 296 B where HDTN
  sends 252 B, and 227 B where ION sends 183 B.
- **ION drops at its storage limit.** A relay with both limits at 1 MB held 3.5 MB and delivered it all.
  That still breaks the stated budget, so it is refused.

Two more faults appeared only by running. HDTN's `bpsendfile` rejects a pipeline below 20 MB, which
a `max_bundle_size` of 20 kB produced. Two `bprecvfile` processes in one directory would both write
`testfile1`, so each has its own, and ION's `pathName` is valid from there.

In the last series, eleven scenarios per program, no flow was slower than predicted, and every accepted
export delivered everything on time. The price is pessimism: 2 to 21 s without loss, and for HDTN
two round trips of each pass, which on a long link can refuse a plan that HDTN would carry.

With 240 s of light time at 10x, ION's worst latency was 2,445 s, against 2,837 s. Under `faketime`, HDTN's
source stopped accepting bundles after five, probably in a timed wait; the same files pass in real time. So the
longest light time measured in HDTN is 12 s.
