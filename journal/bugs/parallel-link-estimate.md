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
  expedited blocks. Two, with a congested next hop, were not traced. Three causes have expected failures:
  - Near saturation, with lifetimes of a few blocks' airtime, a link that waits no longer shortens the queue, and the
    other link then sends bundles that are already too late. No link skips such a bundle.
  - The estimate ends at the neighbor. A loss-free link with a longer delay can make a bundle late on a later hop.
  - An urgent acknowledgement preempts all links, which can then exchange their sessions, so that both are late.
- **Test:** `tests/protocol/test_parallel_links.py`, `test_lossless_link_is_preferred_and_repeats_nothing`.
