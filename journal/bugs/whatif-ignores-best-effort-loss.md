# `whatif` showed 100% on time although best-effort bytes were lost

- **Cases:** `operations-whatif-ignores-green-loss`.
- **Found by:** an independent test of aabbd0fe, operations part.
- **Symptom:** "Every product is on time", beside a cost of 0.19 and a run that lacked 958 kB.
- **Cause:** The table counted misses again, from delivery times and offered sizes.
- **Fix:** A sample's counts are those of its `Outcome`, plus what the option drops. `Deliveries` has the
  missing bytes of each product, for its chance and for the volumes.
- **Failed attempts:** None.
- **Cost:** 8 B per product during a replay that loses best-effort bytes.
- **Test:** `tests/tuner/test_miss_counts.py`.
