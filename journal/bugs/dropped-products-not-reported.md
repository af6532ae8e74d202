# A run that dropped 98% of its bytes said "Every byte was delivered"

- **Cases:** `answers-dropped-products-not-reported`.
- **Found by:** an independent test of aabbd0fe, answers part.
- **Symptom:** Neither the verdict nor the green report of a what-if option mentioned its `drop`.
- **Cause:** Dropped products are not offered, and the report listed only `[[changes]]`.
- **Fix:** The summary counts them, the verdict states them, and the page is not green. It lists the `[branch]` too.
- **Failed attempts:** None.
- **Cost:** `summary.json` has `dropped_bundles` and `dropped_bytes`.
- **Test:** `tests/tuner/test_miss_counts.py`.
