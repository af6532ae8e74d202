# A short downtime or segment loss was blamed for a whole overload

- **Found by:** an independent tester of the fixes after dd7be1a, answers part
  (`answers5-short-crash-blamed-for-overload`, `answers5-segment-loss-share-ignores-segment-size`).
  Both are regressions of c2d3221.
- **Symptom:** A downtime of 1 s that removed 1 kB was blamed for 1.54 MB. "Segment loss removed
  30.0%" was stated for segments of 140 B, which lose about 4%.
- **Cause:** Any overlap of a downtime with a pass counted, also at the custodian itself, as it did in
  dd7be1a. The lost volume used `loss`, which is per 1,400 B, whatever the segment size and `loss_model`.
- **Fix:** Downtime, and capacity lost to segment loss, explain an unsent bundle only if they removed
  more than the older undelivered bytes. The lost share of a contact is measured from its records.
  With under 100 segments it is the Poisson model's probability for the segment size.
- **Measurement:** 160 random networks had two sources, one relay of 1.5 to 4.5 MB, outages on 15% of
  passes, loss of up to 40%, and in 60% of them a downtime of 1 to 500 s. Each was replayed with a 1 GB
  relay, without the downtime, and without loss. The generator is new, so the counts do not compare
  with those in [wrong-cause.md](wrong-cause.md). The rules were chosen on the first 80. For the 3,547
  undelivered bundles of the other 80, a cell is "named, but still lost + not named, but now delivered":

  | Code | Overflow | Downtime | Segment loss | Total | Total of the first 80 |
  |---|---|---|---|---|---|
  | dd7be1a | 363 + 231 | 276 + 119 | 60 + 586 | 1,635 | 1,655 |
  | c2d3221 | 325 + 235 | 359 + 119 | 277 + 512 | 1,827 | 1,842 |
  | Now | 325 + 235 | 176 + 126 | 141 + 567 | 1,570 | 1,576 |

  c2d3221 alone was worse than dd7be1a. The result is 4% better in total, but worse for segment loss:
  removing the loss delivers only 26 of the 108 bundles under "Capacity lost to segment loss".
- **Failed attempt:** Counting the loss of one more lifetime before the submission, as for outages,
  gave 1,645 on the first 80.
- **Cost:** The diagnosis also reads the next hop's RECEIVE records. Outages and a reduced rate keep
  their threshold of 25%.
- **Test:** `tests/report/test_causes.py`, `test_downtime_is_blamed_for_no_more_than_it_removed`,
  `test_segment_loss_is_blamed_for_no_more_than_it_removed` and
  `test_lost_volume_follows_the_segment_size`; `tests/protocol/test_plugins.py`,
  `test_lost_volume_follows_the_loss_model`.

## Regression: capacity was blamed for the backlog that a fault caused

An independent tester of 9a94d13, hosts part, found it (`hosts7-downtime-blamed-on-capacity`, also with
`--loss`). A steady flow offers 2 MB to one pass of 4.4 MB. With the receiver down throughout, 520 kB
were blamed on insufficient capacity, and with 70% loss, 360 kB. The backlog ahead of a bundle includes
the bundles that the same fault stranded, but the removed volume counted only from the bundle's arrival.
The test is `test_backlog_that_a_fault_caused_is_not_blamed_on_capacity`.

The fix counts downtime and lost volume from the creation of the oldest bundle in that backlog. The
fault must still have removed volume while the bundle itself waited. The measurement on 160 networks
above predates this fix and was not repeated; the failed attempt there used a longer, fixed window.

## Regression: the wrong downtime was named, or none

An independent tester of the fixes after 4ee862d, answers part, found both.

- **Symptom:** A restart of 1 s was the first cause, with 800 kB, after another node's downtime of 500 s
  (`answers8-brief-crash-blamed-for-earlier-downtime`). With the receiver down for 700 s of a pass of
  1,100 s, all 480 kB were blamed on capacity, also for an outage
  (`answers8-partial-downtime-blamed-on-capacity`).
- **Cause:** The test summed all downtimes in one window, but named a downtime from another. Both windows
  began with the oldest undelivered bundle, although delivered bundles also carry a delay forward.
- **Fix:** One rule, in `removed_volume.py`, replaces both windows. Going back from the expiry, the fault
  with which the removed volume exceeds the older undelivered bytes is named. At each time up to the
  bundle's arrival, the queue and the volume removed afterwards must also exceed them.
- **Measurement:** On the 160 networks above, "named, but still lost + not named, but now delivered" for
  downtime went from 321 + 193 to 332 + 168. Overflow and segment loss are unchanged. Another 400 plans had
  steady flows over one or two hops, up to three crashes and up to two outages. A cell is the bundles blamed
  "in excess of + short of" what a replay without that fault gains. The rule was developed on the first 200.

  | Code | Downtime, first 200 | Outage, first 200 | Downtime, other 200 | Outage, other 200 |
  |---|---|---|---|---|
  | Before | 301 + 526 | 38 + 374 | 370 + 447 | 122 + 328 |
  | Now | 231 + 307 | 39 + 344 | 400 + 406 | 128 + 255 |

  Of the other 200, nine plans are better by over two bundles, and three worse. In one of those a second
  hop also lacks volume, and in one a restart costs more than its volume; the third was not traced.
- **Failed attempt:** Naming outages without their threshold of 25% blamed them in a plan that gains nothing
  without them.
- **Cost:** The diagnosis reads the STORE records of the next hops of a node that had a fault.
- **Test:** `tests/report/test_downtime_causes.py`.

## Volume rules named causes that a replay contradicts

The measurements above found three of these, and an independent tester of 6baf42f the second.

- **Symptom:** A downtime was named although a full relay or another hop loses as much without it. A
  sender's downtime of 5 s before a full relay cost nothing, but was blamed for 260 kB. Capacity was
  blamed for the 240 kB that a restart of 1 s cost, and for the backlog of segment loss that had ended.
- **Cause:** The rules count the volume of one hop. What a fault costs also depends on storage, on later
  hops and on the protocol's state.
- **Fix:** `fault_replays.py` replays the run with one more downtime or lossy hop removed each time.
  `tested_causes.py` names a fault for as many bundles of a flow as its removal gains. A bundle that the rules
  wrongly blame on it is diagnosed in the last replay.
- **Measurement:** Both generators above, on the same seeds and on unseen ones. No rule was chosen on any
  of them. A cell is "before, after".

  | Two sources and a relay | Downtime | Segment loss | Overflow | Total |
  |---|---|---|---|---|
  | First 80 | 207, 33 | 779, 338 | 587, 592 | 1,573, 963 |
  | Second 80 | 291, 37 | 761, 444 | 559, 575 | 1,611, 1,056 |
  | Unseen 80 | 416, 67 | 850, 446 | 610, 666 | 1,876, 1,179 |

  | Steady flows | Downtime | Outage | Total |
  |---|---|---|---|
  | First 200 | 549, 44 | 380, 325 | 929, 369 |
  | Second 200 | 747, 122 | 351, 456 | 1,098, 578 |
  | Unseen 200 | 444, 10 | 331, 369 | 775, 379 |

  Of the first 400 steady plans, 64 are better by over two bundles, and one is worse. Outages and overflows
  are not replayed, and their counts rose in most sets. In the three unseen plans with more excess for outages, an outage
  is now named for bundles that were wrongly blamed on a downtime. Both checks remove one kind of fault at a
  time, so they count any answer as wrong for a bundle that each of two faults would lose.
- **Failed attempt:** Always taking the last replay's cause named an overflow where a larger relay delivers
  nothing more, because its downlink is down. That bundle keeps both causes.
- **Cost:** Up to a quarter of `--budget`, which the advice then lacks, for a run with undelivered bundles and
  a downtime or over 1% of loss. The result is not cached, so each `explain` repeats it.
- **Test:** `tests/report/test_downtime_causes.py` and `test_fault_replays.py`.

### The same symptoms without replays

The replays are skipped with `--budget 0`, in a run too large for its budget, and in one that a replay does not
reproduce. The volume rule decides then, so it was corrected too.

- **Fix:** A sender's downtime includes the volume that it resent although the next hop had it. A downtime
  does not count if the next hops were full at both its ends, and volume left unused before a full relay is
  not added to it. Lossy contacts before a bundle's arrival are summed like outages.
- **Measurement:** Totals as above. "Steady with loss" has 30% to 95% of loss in place of the outages. The rules
  were chosen on the "seen" seeds. Their cells with replays predate this fix.

  | Plans | Before | Without replays | With replays |
  |---|---|---|---|
  | Two sources, 240 seen | 5,060 | 5,065 | 3,198 |
  | Two sources, 40 unseen | 890 | 889 | 556 |
  | Steady, 600 seen | 2,802 | 2,357 | 1,326 |
  | Steady, 200 unseen | 1,309 | 1,179 | 915 |
  | Steady with loss, 300 seen | 1,066 | 987 | 168 |
  | Steady with loss, 150 unseen | 443 | 399 | 24 |

- **Failed attempts:** Counting all that was sent both before and after a restart blamed 460 kB on a crash that cost
  360 kB. Summing the lossy contacts after the arrival too raised the count for loss from 850 to 877 on 80 networks.
- **Test:** The `estimated` variants in `test_downtime_causes.py`.

## Closed by a redesign

Two cases stayed open, because the volume rule counted one hop: a downtime without replays, and an outage in
every run, were named although another hop would lose as much without them. The rules and the tests named above
were then replaced; see [shown-causes.md](../shown-causes.md).
