# `sweep --find-minimum` assumed that a larger value is never worse

- **Cases:** `answers-minimum-none-despite-smaller-value` (K54).
- **Found by:** an independent test of aabbd0fe, answers part.
- **Symptom:** "none; even 1080 TB is not on time", although 100 MB delivered everything. A value just above
  a stated minimum could fail.
- **Cause:** The search tried only its estimate and the largest value, or bisected to any boundary.
- **Fix:** It [also tries powers of 2, and verifies each step up to twice the minimum](../find-minimum.md#delivery-is-not-monotonic).
  The output names every tested value that is out of order, and each `--load` that fails below a margin.
- **Failed attempts:** None.
- **Cost:** Up to 16 more values per boundary, where a search had 6 to 10.
- **Test:** `tests/tuner/test_minimum.py`.
