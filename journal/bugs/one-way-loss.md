# With no route back, lost red data was never repeated

- **Found by:** an independent test of 8896c97, replay part. Cases: `replay-known-k22-one-way-loss` (K22).
- **Symptom:** 9 of 20 bundles of 1 MB arrived over a one-way link with 0.1% segment loss that was idle almost
  all day.
- **Cause:** Repairs need a report, and custody retransmission needs a signal.
- **Fix:** The sender repeats the red part within its session, as often as the planned loss requires, in idle
  airtime. The receiver keeps the incomplete session, so the copies add up, and discards repetitions of a
  delivered block. **Still open:** an outage, a refusal or a loss that the plan does not state is not
  repaired, since the sender has no evidence of it, nor is loss on a saturated link.
- **Failed attempts:** Resending whole bundles was rejected on paper: each attempt loses half of them, and a
  relay forwards every copy that arrives.
- **Unplanned outages:** The sender observes the same with and without one, so a fix must repeat on every
  loss-free link, and an outage that covers the repetitions defeats any schedule. An attempt repeated each block at
  once, and after 1, 5 and 19 minutes. It delivered after an outage of 1,000 s, but not of 1,500 s. It took five
  times the airtime without any fault, which `test_loss_free_link_repeats_nothing` forbids, and was not kept.
- **Cost:** Up to nine times the airtime on such a link, and a quarter of the receiver's store.
- **Test:** `tests/protocol/test_one_way_links.py`, with one expected failure.
