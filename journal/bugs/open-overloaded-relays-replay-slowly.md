# Open: outage reports circulate among overloaded relays, and slow the replay

- **Found by:** `benchmarks/overload_ratio.py` on [new seeds](../full-relays.md#new-seeds). An independent test of the protocol under overload found the cause.
- **Symptom:** Six hours of a 1,000-node `mars-relay` with `--load 2` take 279 s on seed 601 and over 250 s on seed 605, against about 35 s unloaded. Few cores are busy.
- **Cause:** The end of an outage is reported with `until` 0, so its evidence has already ended, and the next `OutageTable.add_outage` deletes it with the record of who was told.
  An older report that is still in flight is then news again. The node replans, and reports it to its next hops; then it does the same for the end.
  On a cycle of nodes in contact, the two reports circulate and multiply. Detours around full relays form such cycles. This is also the [control storm in a mesh](open-control-storm-among-full-relays.md).
- **Expected failure:** `test_delayed_report_does_not_restore_an_ended_outage` in `tests/protocol/test_ended_outage_reports.py`.

## Measurement

9b9110bd, compiled without a profile, `--in-process --jobs 5 --payload virtual`, one run each, stopped after 180 s. Other jobs shared the cores (load averages of 20 to 85), so only the counts compare well.
Searches were attributed to nodes by sampling. The trial keeps the time of each hop's latest judgement, and ignores older reports. It never prunes those times.

| | Seed 601 | With the trial | Seed 605 | With the trial |
|---|---|---|---|---|
| Plan hours after 180 s | 5.5 | 8.7 | 4.5 | 5.5 |
| Busiest node, and the plan seconds that were counted | `orbiter17`, 19,850 to 19,861 | 19,850 to 19,890 | `orbiter5`, 15,930 to 16,020 | The same |
| Its control transmissions in that time | 3,711 | 232 | 114,443 | 989 |
| Its `ROUTE` records in that time | 7,187 | 1 | 41 | Not counted |
| Its route searches in the whole run, millions | 0.9 of all nodes' 3.1 | | 1.2 of 3.8 | |

- On seed 601 with eight shards, one shard used 80 s of CPU time in 80 s, and the others at most 10 s each, while the replay stayed at 5.5 plan hours.
  Half of that shard's time was the route search, at about 40 microseconds each. The searches are frequent, not slow.
- At the start of seed 605's storm, the nodes decoded the end of one downlink's outage 14,747 times, and two older reports of it 16,283 times. The signals of seed 601 were not decoded.
- On seed 0 of `test_mesh_signal_storm.py`, 30,803 of 37,887 statuses carry outages: one report 15,332 times, and its end 15,327 times.
  With the trial, all twelve seeds write 15 to 18 MB of ledgers, and seed 0 has 197 such statuses.
- Totals hide the storms. Up to 5.5 hours, seed 601 has 23.8 million records: 3.9 `RECEIVE`, 3.6 `QUEUE`, 3.4 `TRANSMIT`, 2.9 `STORE`, 2.8 `RELEASE` and 2.8 `FORWARD`. `orbiter17` is not among the ten largest ledgers.

**What remains.** No run with the trial was finished, so its ratio to the unloaded replay is unknown. Records per plan hour still double while traffic lasts:
from 2.9 to 6.2 million on seed 601, and from 3.5 to 7.2 million on seed 605. The busiest node, `complex1`, then writes 7% to 8% of them.

**Wrong guesses:** credit advertisements and requests, and a loop of displacements within one instant.

The trial's patch is [in the experiments](../experiments/ended_outage_times.patch).
