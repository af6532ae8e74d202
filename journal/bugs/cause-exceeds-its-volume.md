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

## Open

The rule counts the volume of one hop. Each case has an expected failure in that file. An exact answer
needs a replay per fault, which `explain` does not make.

- A downtime is named although a full relay or another hop would lose as much without it. In 20 of the 234
  plans with losses, a run without the downtimes delivers no more; it was 16. Where the count rose, it is by at most two bundles.
- A sender's downtime of 5 s before a full relay of 500 kB removed 40 kB and cost nothing, but is blamed for 380 kB; 4ee862d blamed it for 40 kB.
  An independent tester of 6baf42f found it in a plan with three flows. With one flow, as in the test, it is 260 kB, and was 420 kB.
  The likely cause is that the time in which the full relay left the hop idle counts as volume that the older bundles could have had. No fix was tried.
- A restart can cost more than the volume of its downtime: 240 kB for 8 kB. The rest is blamed on capacity.
- Segment loss that ended before a bundle's arrival is not named for the backlog that it left. The rule has
  not been tried on it.
