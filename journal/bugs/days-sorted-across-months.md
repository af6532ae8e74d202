# Sorted days of two months were read as one month

- **Found by:** an independent test of aabbd0fe, answers part. Case: `answers-days-sorted-across-months`.
- **Symptom:** The days 1 to 4 and 29 to 31 became a plan of 31 days.
- **Cause:** Only the order of rows showed a restart.
- **Fix:** Under the plain title `day`, a gap of over 15 days that ends at 28 to 31 is refused.
- **Cost:** A plan that has such a gap needs dates, or the title `mission day`.
- **Test:** `test_sorted_days_of_two_months_are_refused` in `tests/scenario/test_displayed_values.py`.
