# Open: two titles with digits make a merged header a row of data

- **Symptom:** With `Eb/N0` and `C/N0` among the titles, a sheet with a unit row and merged titles is refused. 0.5.0 read it.
- **Cause:** `_is_data_row` counts a digit anywhere in a cell, so the merged titles are copied into the unit row.
- **Found by:** an independent test, inputs part.
- **Expected failure:** `test_titles_with_digits_are_not_copied_to_the_unit_row` in `tests/scenario/test_misread_tables.py`.
