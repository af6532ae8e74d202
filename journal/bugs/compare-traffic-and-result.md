# `compare` took different traffic and results for equal

- **Cases:** `answers-compare-ranks-different-traffic`, `pages-compare-same-result`.
- **Found by:** an independent test of 8896c97, answers and pages parts.
- **Symptom:** Runs with other flows of the same byte total were ranked. Runs with 0 and 60 late
  bundles had "the same result".
- **Cause:** Traffic was compared by its byte total, and results by the digest, which omits
  deadlines.
- **Fix:** Traffic is compared by each flow's nodes, priority, times and sizes. A result includes
  the late counts and the audit's verdict.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_equal_byte_totals_are_not_equal_traffic`,
  `test_late_bundles_are_a_different_result`.
