# Speed targets

Current figures are in the [manual](../docs/performance.md).

## Misses

The next three sections have the other targets.

| Target | Measured |
|---|---|
| 1,000-node week: median 360 s, worst 600 s, 12 GB | 540 s, 649 s, 12 to 29 GB. The [cost of a grant](dispatch.md#what-binds-now) and [copied pages](node-memory.md#what-binds) bind. |
| 995 of 1,000 feasible plans | 988 wide ones, and 815 without [reservations](reservations.md) |
| Under 0.1% of bundles revisit a node | Exceeded on 30 of 120 small plans, by at most 0.81% |
| 2.5 times faster on 16 hosts than on 4 | At most 1.6 times; see [scale-out](scale-out.md) |

## 1,000 nodes against 12d4a8f

One day of traffic, seed 9501, virtual payloads; seconds of the whole command, alternating on an idle 32-core VM.
Its host was contended during the first round of 12d4a8f. All completed runs delivered every byte.

| Family | 12d4a8f | f81ae85 |
|---|---|---|
| `multihomed` | 101, 90, 89 | 68, 62, 66 |
| `solar-system` | Stopped after 150 s, at plan hour 17, three times | 84, 83, 83 |
| `constellation` | 250, 196, 189 | 101, 92 |

The manual's weeks average 1,134x (`mars-relay`), 963x (`constellation`) and 938x (`multihomed`). That is 12% to 24% of the
[roofline](dispatch.md#roofline), which was measured on 16 cores and other seeds. `solar-system` 924 took 572 s and refused three
submissions at 6853ed2, and 466 s with fewer plans and the source's share.

Memory grew because each suspended export retained the chunks of its last batch, in up to 128 followed stores. With
that fixed, and the changes above, the same `solar-system` week peaked at 15.0 GB instead of 20.3.

## Few nodes

Whole commands on an idle 32-core AMD EPYC VM (128 GiB, ext4, Python 3.11.7), compiled by `pip install .`, with the
two commits alternating. The three figures of a cell are for seeds 9411, 9412 and 9413. Those give different Halcyon and
`products` plans; the other rows repeat one input. Results compare the median with the target.

| Work | 12d4a8f | 364bab4 | Target | Result |
|---|---|---|---|---|
| Halcyon week, `--in-process`, s | 12.1, 12.5, 13.6 | 8.1, 10.5, 8.8 | 5 | Missed |
| Halcyon week, virtual, s | 14.9, 16.4, 17.7 | 8.3, 9.0, 8.2 | | |
| Halcyon week, real, s | 58.0, 56.6, 55.1 | 50.8, 46.6, 52.5 | | |
| The same over the disk's floor | 1.89, 1.52, 1.56 | 1.47, 1.44, 1.41 | 1.25 | Missed |
| `products` week, virtual, s | 76.2, 87.8, 96.4 | 22.0, 23.7, 22.2 | 20 | Missed |
| `products` week, real, s | 152.1, 154.5, 180.4 | 72.6, 76.4, 66.0 | 75 | Met; one run exceeds it |
| The same over the disk's floor | 4.42, 3.95, 5.00 | 1.92, 2.18, 1.71 | | |
| `ccsds-mars`, 30 days, virtual, s | 109.6, 107.5, 118.2 | 48.3, 63.6, 46.3 | 40 | Missed |
| One hop, 1,000,000 bundles of 1 kB, per s | 19,104; 21,657; 20,799 | 123,570; 102,307; 124,426 | 55,000 | Met |
| One hop, 150,000 bundles of 64 kB, per s | 9,112; 9,656; 10,665 | 19,127; 18,093; 17,528 | 12,000 | Met |
| `send` and `recv`, 50,000 files of 200 B, per s | 7,575; 7,249; 8,448 | 9,608; 8,889; 9,495 | 10,000 | Missed |
| The same, accepted per s | 12,637; 12,443; 14,838 | 18,344; 13,354; 17,112 | | |

The scripts are `disk_floor.py`, `listed_hop.py` and `client_api.py throughput --commands-only`. The disk synced 4.1 to
5.1 GB/s, measured before each real week. In 364bab4's second round, the VM's CPUs waited 6.6 s for the host, against at
most 1.4 s in the other rounds.

Every audit passed, and every run but `ccsds-mars` delivered everything. **On `ccsds-mars`, 364bab4 delivers less:**
305.28 of 345.64 GB (88.3%; 4,811,950 bundles), against 314.58 GB (91.0%; 4,957,138). Each commit has one digest for all three
seeds, so this is not noise. It was an [idle downlink](idle-quota-links.md), and is fixed.

This is what binds each miss according to earlier profiles; these runs were not profiled.

| Miss | What binds |
|---|---|
| Halcyon in-process | 638,000 events with a [flat profile](block-cost.md#what-binds) |
| Halcyon, real | Probably the [first write to new pages](payload-mover.md#results) while the files grow, which the floor excludes |
| `products`, virtual | A million frames, [mostly in series](listed-ranges.md#what-binds-now), and 5 s of loading and audit |
| `ccsds-mars` | Frames and wake-ups, with a [flat profile](fixed-width-records.md#interleaved-flows) |
| `send` and `recv` | [CPU time per file](client-api.md#small-files) in the two commands, and nodes that work in turn |

## 1,000 nodes at 60x

364bab4 on another VM of that type, with one day of `mars-relay`, seed 9414. Runs without and with `--kill` alternate; the
time limit left only two with it. The script of 12d4a8f cannot load a scenario, so that commit was not run.

    python benchmarks/paced_delay.py --scenario SCENARIO --seconds 40 [--kill] --fast-forward 3h --payload virtual

| Figure | No kill | Busiest node killed |
|---|---|---|
| Summary's delay error, p99, % (target: under 1 with no kill) | 0.100, 0.077, 0.098 | 0.196, 0.375 |
| Its maximum, % | 1.08, 0.95, 0.95 | 1.89, 2.61 |
| Observer's delay error, p99, % | 3.42, 3.40, 3.35 | 5.01, 4.87 |
| Its maximum, % | 6.28, 6.27, 6.17 | 8.07, 7.48 |
| Probes retransmitted or still missing, of about 800 | 0, 1, 0 | 128, 127 |
| Submit latency, p50, ms | 2.3, 2.3, 2.3 | 2.2, 2.4 |
| Its p99, ms | 15.5, 16.9, 14.6 | 14.2, 18.1 |
| Its maximum, ms | 58, 26, 46 | 187, 246 |
| Largest lag of a node, ms | 154, 136, 142 | 267, 369 |
| Until the killed node answers, s | | 0.29, 0.38 |

The link delays meet the target. The observer's figure does not: it includes admission, `processing_delay` and the syncs,
and its tail was not attributed. It excludes the probes that were retransmitted or missing, which a later run
distinguished: all 127 were retransmitted. Every audit passed. The flows are periodic, and the kill is in plan hour 4, not at a measured peak of the backlog.

## 1,000 nodes before slots

Idle machine; 1,000 nodes, **half a day** of traffic (715,000 bundles), `--payload virtual`, seeds 901 to
904 in the order of the rows. Each figure is one run of commit d71088d, which delivered every byte and passed
the audit on all four plans. Version 0.2.0 ran the same plans on another VM of that type.

| Family | Wall time | Version 0.2.0 | Ratio | CPU time | Peak memory (0.2.0) |
|---|---|---|---|---|---|
| `mars-relay` | 144 s | Stopped after 360 s, at 9.1 plan hours | Under 0.4 | 1,182 s | 12.4 GB (12.3 until the stop) |
| `constellation` | 121 s | 115 s | 1.06 | 1,434 s | 14.5 GB (12.7) |
| `multihomed` | 60 s | 48 s | 1.25 | 628 s | 9.8 GB (8.7) |
| `solar-system` | 61 s | 59 s | 1.03 | 849 s | 10.3 GB (9.7) |

The ratios are noisy: on 0.2.0's VM, the slightly earlier commit 4f6bdfc took 114, 53 and 53 s for the last three
plans. The host was contended during 0.2.0's `mars-relay` run. CPU time is the whole machine's, and peak
memory is the largest drop of `MemAvailable`, sampled ten times a second.

| Family | Mean hops (the generator's reference scheduler) | Bundles that revisit a node (0.2.0) |
|---|---|---|
| `mars-relay` | 4.64 (4.18) | 1.64% |
| `constellation` | 6.40 (11.99) | 0.02% (0.04%) |
| `multihomed` | 2.93 (2.65) | 0.03% (0.04%) |
| `solar-system` | 5.22 (5.38) | 0.43% (0.48%) |

Version 0.2.0 ran one whole week: `multihomed`, seed 811, on 22 cores of the loaded machine, with one node killed. It
took 1,170 s (11,041 CPU seconds), delivered all 10,004,445 bundles and passed the audit. It peaked at 15.6 GB
PSS and 24.5 GB of disk.

A week in 300 s allows 0.45 ms per plan second, but coupled nodes wait for the slowest one, which needs
1.0 to 1.8 ms ([roofline](synchronization.md#roofline), loaded machine).
