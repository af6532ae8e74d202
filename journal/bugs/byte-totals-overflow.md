# Byte totals above 2**63 were negative

- **Found by:** an independent test of aabbd0fe, limits part.
- **Symptom:** Ten million submissions of 1 TB gave "-8.45e+06 TB" under a passed audit.
- **Cause:** The limits on a flow's count and size permit more than the audit's 64-bit sums hold.
- **Fix:** Traffic of over 10**18 B is refused.
- **Test:** `test_traffic_whose_total_would_overflow_is_refused` in `tests/scenario/test_extreme_values.py`.
