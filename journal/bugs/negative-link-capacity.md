# `summary.json` had a negative capacity

- **Found by:** an independent test of 8896c97, protocol part (`protocol-negative-capacity`).
- **Symptom:** A link of 1 Tbit/s for 3 years had -2^63 bytes.
- **Cause:** The float was converted to a 64-bit integer.
- **Fix:** It is converted to Python's integer.
- **Cost:** None.
- **Test:** `tests/scenario/test_extreme_values.py`, `test_link_capacity_may_exceed_64_bits`.
