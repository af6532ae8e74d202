# A wide `rate_spread` hid that every recorded pass is slow

- **Cases:** `v-samples-rate-spread-hides-recorded-rates`.
- **Found by:** an independent test of f5cfa1c6.
- **Symptom:** Twelve passes at 70% and `rate_spread = 0.3` gave samples with a mean of 100%, and "every product is on time".
- **Cause:** Each recorded rate was tested alone, and each was a possible draw.
- **Fix:** The link's median is tested too, by the test that `--from-run` uses. If it is low beyond chance, the low rates replace the mean.
- **Failed attempts:** None.
- **Limit:** Up to seven passes at the edge of the spread still count as chance.
- **Cost:** None.
- **Test:** `tests/tuner/test_sample_conditions.py`, `test_wide_spread_does_not_hide_a_slow_link`.
