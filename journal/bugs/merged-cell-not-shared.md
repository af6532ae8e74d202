# A merged status covered only its first row

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-merged-cell-not-shared`.
- **Symptom:** A cancelled pass became a contact.
- **Cause:** A row without a cell that starts with a digit counted as titles.
- **Fix:** A range is shared if any of its rows has data, which includes a signed number or a time of day.
- **Failed attempt:** Two cells with any digit made `Eb/N0` and `C/N0` a row of data (an independent test, `merged-titles-taken-for-data`).
- **Test:** `test_merged_status_covers_rows_whose_cells_start_with_letters` in `tests/scenario/test_displayed_values.py`.
