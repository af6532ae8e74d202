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
