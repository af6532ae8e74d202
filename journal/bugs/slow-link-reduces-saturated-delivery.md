# An additional slow link halves the delivery of a saturated fast one

- **Found by:** an independent tester, links part: `links10-slow-link-reduces-saturated-delivery`. It is no regression: 4ee862d delivers 328.
- **Symptom:** With 30 kB bundles and 20 s of slack at 140% of a 1 Mbit/s link, 2,822 of 4,000 arrive. With an additional link of 64 kbit/s, 1,289 do.
- **Cause:** A bundle is skipped only if it is late on every link, so the slow link started blocks that were late on it. On a saturated hop, that is each head of the queue.
- **Fix:** A link takes the first bundle of the queue that is timely at its own rate and delay. The earlier ones stay queued for the other links. Without such a bundle it
  takes the head as before, so no link idles. The comparison below precedes a [correction](late-link-continues-blocks.md) of that case. 2,805 arrive. This also covers a [failed faster link](unusable-link-disables-late-skip.md).
- **Failed attempts:** Judging by the link's rate alone gave bundles to a link whose delay exceeded their lifetime. Earlier ones, for the milder form, are in
  [parallel-link-estimate.md](parallel-link-estimate.md).
- **Comparison:** Against a35685f, on plans with parallel links, many with loss or outages. The share is of the offered bytes. No audit failed.

  | Plans | Better, worse by over 5% | Better, worse by over 1% |
  |---|---|---|
  | 1,999 that the design had seen | 42, 1 | 105, 16 |
  | 1,542 new ones | 41, 0 | 87, 8 |

  Five plans, all of the first row, lose over 5% of their bytes or bundles:

  | Loss | Trace |
  |---|---|
  | 7% of the bytes | Two large bundles on a lossy link. Over eight other seeds, the mean is unchanged. |
  | 6% of the bundles | The slow link is in an outage. Over 16 other seeds, 4% fewer arrive. The runs diverge where it starts a later submission's fragment; the receiver holds only three submissions. |
  | 5% of the bundles | The slack is under a second. A slow link with longer segments starts the late head, and the fast link takes over too late. |
  | 5% of the bundles, twice | Acknowledgements preempt all links, and a slower or more distant one continues an urgent block. That [cause](parallel-link-estimate.md) is older; here it occurs more often. |
- **Cost:** With parallel links, each look at the queue computes one or a few more airtimes. Speed was not measured.
- **Test:** `test_slow_link_does_not_lower_the_delivery_of_a_saturated_one` in `tests/protocol/test_saturated_links.py`.
