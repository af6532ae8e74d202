# A malformed row took gigabytes

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-wide-row-memory`.
- **Symptom:** 24 million cells in one row took over 6 GB.
- **Cause:** openpyxl builds a whole row before the limit is checked.
- **Fix:** The sheet's source is first searched for a row of over 16,384 cells. The case takes 240 MB.
- **Test:** `test_row_beyond_the_formats_width_is_refused` in `tests/scenario/test_displayed_values.py`.
