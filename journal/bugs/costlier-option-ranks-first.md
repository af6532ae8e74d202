# `whatif` ranked an option above one with a 25 times lower mean cost

- **Cases:** `answers-costlier-option-ranks-first` (K52).
- **Found by:** an independent test of aabbd0fe, answers part.
- **Symptom:** An option that delivered nothing in 5 of 20 samples tied for rank 1. One that dropped 1% had rank 2.
- **Cause:** Every unbeaten option got rank 1, and variance keeps an option from being beaten.
  `sweep` and `compare` selected their best variants likewise.
- **Fix:** No option ranks above one with a lower mean cost, and the output explains a shared rank.
  `select_best` omits a variant that misses more than a beaten one.
- **Failed attempts:** None.
- **Limit:** A loss that no sample has can still reverse two true means. [No rule excludes that](../whatif.md#a-rank-follows-the-mean).
- **Cost:** `ranks_below` can be null below rank 1.
- **Test:** `tests/tuner/test_miss_counts.py`.
