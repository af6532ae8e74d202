# A merged status covered only its first row

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-merged-cell-not-shared`.
- **Symptom:** A cancelled pass became a contact.
- **Cause:** A row without a cell that starts with a digit counted as titles.
- **Fix:** A range is shared if any of its rows has data, which includes two cells with digits anywhere.
- **Test:** `test_merged_status_covers_rows_whose_cells_start_with_letters` in `tests/scenario/test_displayed_values.py`.
