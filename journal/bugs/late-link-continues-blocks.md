# A link continues a suspended block that is late on it

- **Found by:** an independent tester of 97fd3c9, links part: `links14-late-link-takes-suspended-block`.
- **Symptom:** With two 1 Mbit/s links with delays of 20 s and 300 s, and lifetimes of 24 s and 30 s, 258 of 713 bundles arrived. a35685f delivered 501. Without the distant link, all arrive.
- **Cause:** Since the [preference for timely bundles](slow-link-reduces-saturated-delivery.md), a queue without a timely bundle had no key. Any open session then ranked first, so the distant link
  continued each block that the near one had suspended for a more urgent one.
- **Fix:** A queue's key is that of the bundle that the link would take, even if it is late. 501 arrive.
- **Failed attempts:** Using that key except for preemption left three of 19 affected plans well below a35685f that the fix restores. Leaving a late session to a busy link on which it is timely,
  whatever that link's queue, made 50 of 489 plans better and 11 worse, against 15 and 3 of 491 with the fix, and gained little on this plan.
- **Cost:** A late bundle can interrupt a block again, as in a35685f, which removes some gains of the preference. In this comparison with a35685f, a plan differs if it does by 10% of its delivered bytes, or
  by a quarter and four bundles of a flow. No audit failed.

  | Plans | Better | Worse |
  |---|---|---|
  | 2,126 of the tester's, with parallel links | 92 | 17 |
  | 3,600 of earlier families | 17 | 3 |

  Seven of the worse plans were rerun with perturbed intervals and lifetimes, but not traced. In five, a35685f also delivers under 30% of the bundles; over 20 runs each, four are within 10% of it, and one delivers 3.9% against 4.8%.
  The other two had 40 runs each: one flips in both directions, and one loses up to 6% of its bytes.
- **Second fix:** A link takes nothing of a priority if all of that expires within its delay, and a nearer link is open. All 713 arrive. The random plans were not replayed.
- **Open:** Beside longer-lived bundles, open sessions get no check of timeliness, and a link without a timely bundle takes a late one that another link could deliver.
- **Later comparison,** by an independent tester of e1a436a (`links16-late-link-key-lowers-delivery`): against 79e59a3, this fix delivers fewer bytes in 63 and more
  in 20 of 907 plans with a late link, and fewer in 53 and more in 91 of 1,074 others. On balance it is no worse than a35685f.
- **Test:** `test_link_without_timely_bundles_does_not_prefer_suspended_blocks` in `tests/protocol/test_saturated_links.py`.
- **Third fix,** for the open case: the test of the delay applies to each class and open session. Other classes pass one whose next bundle expires within the link's delay.
  With a third, long-lived flow, all 913 bundles arrive instead of 432. The random plans were not replayed.
