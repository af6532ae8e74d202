# The table of `tune` showed 0 B undelivered beside a sample with a miss

- **Cases:** `replay-known-k15-tune-hides-misses`.
- **Found by:** an independent test of 8896c97, replay part (K15).
- **Symptom:** Validation passed with 99 of 100, and the table and the page showed 16 of 16 and 0 B.
- **Cause:** They had only the samples that the start had replayed too.
- **Fix:** If another sample misses, the result's column has all samples, and the page's headline
  counts the misses. The exit status is unchanged.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/tuner/test_verdicts.py`.
