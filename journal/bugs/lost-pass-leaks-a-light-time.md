# `passes` released a needed spare pass in a plan with `time_reference`

- **Cases:** `v-answers-lost-pass-leaks-light-time`, K53.
- **Found by:** an independent test of the fix of K53.
- **Symptom:** The only spare for a product was released, although the loss of one pass then made the product late.
- **Cause:** `passes` had its own single loss: an outage of both directions during the transmit period of one. The other direction stayed up for a light time.
- **Fix:** `passes` uses the losses of `tune` (`list_lost_passes`), which remove the whole track. `Change.lost_pass` names nodes, because a request or a release renumbers the links.
- **Failed attempts:** None.
- **Cost:** None known.
- **Test:** `tests/tuner/test_passes.py`, `test_only_spare_of_a_product_is_kept`.
