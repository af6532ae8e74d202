# Speed targets

Current figures are in the [manual](../docs/performance.md).

## Misses

The first four rows are for c7e8b65, and the others for 12d4a8f.

| Target | Measured |
|---|---|
| 1,000-node week: median 360 s, worst 600 s, 12 GB | See the manual. The [cost of a grant](dispatch.md#what-binds-now) binds. |
| 995 of 1,000 feasible plans | 983 wide ones, and 815 without [reservations](reservations.md) |
| Under 0.1% of bundles revisit a node | Exceeded on 16 of 120 small plans, by at most 2.3% |
| Ten times the congestion in 12 times the time | `sabr` takes 21.8 and 12.8 times on two of five plans |
| Halcyon week: 1.25 times the disk's floor; 5 s in-process | 1.8 times; 13 s |
| `products` week: 15 s virtual, 75 s real | 71 s virtual; not measured with real payloads |
| One hop: 100,000 bundles/s of 1 kB, 12,000 of 64 kB | At most 22,800 and 8,800 |
| CCSDS Mars: 120 s | 124 s |
| `send` and `recv`: 10,000 files/s | 9,650 |
| 2.5 times faster on 16 hosts than on 4 | At most 1.6 times, with 12 offered |
| `--speed 60`: delay error under 1% | 3.8% with 1,000 nodes, on the loaded machine |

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
