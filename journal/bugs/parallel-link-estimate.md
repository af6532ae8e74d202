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
- **Cost:** Each service of parallel links estimates the next block on each of them.
- **Test:** `tests/protocol/test_parallel_links.py`, `test_lossless_link_is_preferred_and_repeats_nothing`.
