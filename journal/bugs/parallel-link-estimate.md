# Three estimates chose among parallel links, and none knew a block's expiry

- **Found by:** an independent tester of 935ed11, protocol part, with 3,000 random plans against 0.3.0.
- **Symptom:** 21 plans delivered over 5% of their offered bytes less than 0.3.0.
- **Cause:** The service order, the takeover and the wait beside an expedited block each had their own estimate.
  A repair was assumed to take twice the link's delay, also without a return contact. A fast link took over a slow
  link's block before its other work, so that the slow link started, delayed and damaged every block. A distant
  link took a repair while the near one sent the report's acknowledgement.
- **Fix:** `protocol/link_choice.py` has one estimate: the probability of expiry, and then the mean arrival. It
  covers a fragment's whole submission. A takeover needs a link with nothing else at that priority.
- **Failed attempts:** Each of these lost more on saturated links than it gained: waiting whenever the expected
  saving exceeds the airtime given up; waiting for any earlier arrival or lower probability; taking over a late block
  before other work; counting on one-way repetitions. An idle link lets the queue age until every bundle is late.
  Two later attempts let a slow link start a block if only its first part must be timely, with and without a takeover
  before other work. Of 357 and 227 sensitive plans, 15 and 16 got worse, and 4 and 3 better.
- **Cost:** Each service of parallel links estimates the next block on each of them; speed was not measured. On 2,033
  plans with parallel links that the design had not seen, a third of them fault-free with loads of 20% to 130%, delivery changed
  by over 5% of the offered bytes as follows. No audit failed.

  | Comparison | Better | Worse | Largest loss |
  |---|---|---|---|
  | dd7be1a against 0.3.0 | 184 | 44 | not recorded |
  | This fix against 0.3.0 | 239 | 14 | 35% |
  | This fix against dd7be1a | 119 | 14 | 51% |

- **Open:** Of the 14 below 0.3.0, seven flip with the seed or the link names, and one has bulk that waits for
  expedited blocks. Two, with a congested next hop, were not traced. Four causes have expected failures:
  - Near saturation, with lifetimes of a few blocks' airtime, a slow link starts blocks that are late on it, and lowers delivery. 109 of 149 bundles
    arrive (57 before [saturated-link-sends-late-bundles.md](saturated-link-sends-late-bundles.md)), and 126 without that link. The [preference for timely bundles](slow-link-reduces-saturated-delivery.md)
    does not change this: no bundle is timely on the slow link.
  - An urgent acknowledgement preempts all links, which can then exchange their sessions, so that both are late. An attempt preempted no link while
    another was about to be free. It fixed this test and the one above, and of 1,500 plans made 23 better and 6 worse. It was not kept, because five
    plans lost 10% to 45% of their deliveries over eight seeds, which was not explained.
  - The estimate does not count the bulk that waits for an expedited block. A risk of expiry well above 2% still selects a
    far slower link: with 6%, 155 bundles arrive, and 186 without that link.
  - For the same reason, the expected wait for a repair can select it: 20 of 120 bulk bundles arrive, and at least 90 with dd7be1a.
- **Test:** `tests/protocol/test_parallel_links.py`, `test_lossless_link_is_preferred_and_repeats_nothing`.

## A small risk of expiry selected a far slower link

- **Found by:** an independent tester of aeef7ff, links part: `links6-slow-expedited-link-starves-bulk`.
- **Symptom:** With an additional loss-free link of 2 kbit/s, 470 of 1,118 bundles arrived. dd7be1a and 0.3.0 delivered all.
- **Cause:** The estimate above, from 66b5a8e, compared probabilities without a threshold. 1% against 0% gave each expedited
  block to a link that was 128 times slower, and bulk waited on all links for that airtime.
- **Fix:** A probability of expiry below 2% counts as 0, so the mean arrival decides. The estimate also scales the loss rate
  for segments over 1,400 B, whose risk the threshold would otherwise hide. The comparison below has no such segments.
- **Failed attempts:** On 769 plans, a threshold of 5%, one that grows with the ratio of the rates, and one that applies only
  while bulk waits gained less. Two rules for the wait for a repair, while bulk waits, were tried on 570 plans with both priorities.
  Weighting the airtime eightfold made one better and one worse. Ignoring the wait made four better and one worse, but would
  let expedited blocks take a lossy link for any saving of airtime. Neither was kept.
- **Cost:** Up to 2% of the blocks that cannot be repaired in time expire, although a slower link would deliver them.
  On 2,341 plans with parallel links, which include those that chose the threshold, delivery changed as follows. No audit failed.

  | Comparison | Better by over 5% | Worse by over 5% | Better by over 1% | Worse by over 1% |
  |---|---|---|---|---|
  | With against without the threshold | 6 | 3 | 22 | 11 |
  | Against dd7be1a, without and with it | 110, 110 | 34, 33 | 215, 220 | 94, 85 |
  | Against 0.3.0, without and with it | 218, 217 | 41, 36 | 406, 408 | 101, 93 |

  Two of the three lose one submission of 10 and four of a flow of 40. The third has a full receiver and three faults, and delivers more normal
  and less bulk data: 7% of its bytes over six seeds, against 18% before and 10% with 0.3.0. They were not traced further.
- **Test:** `test_small_risk_of_expiry_does_not_make_bulk_wait_for_a_slow_link` and
  `test_small_risk_of_expiry_does_not_displace_a_flow_from_its_only_link`.

## The estimate ended at the neighbor

- **Symptom:** A loss-free link with a longer delay took bundles that were then late on the next hop.
- **Fix:** Under `balanced`, a block must reach the neighbor by its expiry less the delays of the route's later hops. `cgr` and `sabr` keep the expiry.
- **Cost:** Of 500 plans near saturation, 2 gained over 5% of their offered bytes and one lost 9%. There, the fast link's repairs are now seen to
  be too late, so expedited blocks take a slow loss-free link, and then expire in the queue of an overloaded next hop, which the estimate does not know.
- **Test:** `test_link_choice_leaves_time_for_later_hops`.

## A slow link took the block that a fast one was aggregating

- **Found by:** the reproduction of [link-health-ignores-segment-size.md](link-health-ignores-segment-size.md).
- **Symptom:** With an additional link of 300 bit/s and segments of 65 kB, 7 of 10 bundles arrived.
- **Cause:** Aggregation ended when the waiting bundles filled a block of the asking link. A slow link has the smallest blocks, so it always started first, and
  the fast link could take over only after a whole segment.
- **Fix:** The block must be full for every open link that may carry it. Of 2,240 plans with parallel links, 3 gained over 5% and none lost that much.
- **Failed attempt:** Ending aggregation for all links once it ends for one: 1 of 1,495 plans better, and 2 worse.
- **Cost:** A slow link can idle for the rest of `ltp.aggregation_time`.
- **Test:** `test_slow_link_does_not_take_a_block_that_the_fast_one_is_aggregating`.
