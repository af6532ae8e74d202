# A unit in a number format was dropped

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-number-format-units`.
- **Symptom:** A cell that showed `12.5 min` was 12.5 s.
- **Cause:** The reader looked only for `%` in a format.
- **Fix:** The text before and after the digits, and a zone after a date, are part of the cell. A format with text between digits, or with a unit that depends on the value, gives text that no parser accepts; an error in the reader would also refuse ignored columns.
- **Cost:** A node that is shown as `DSS-14` through its format now has that name, as in a CSV export.
- **Test:** `test_cell_has_the_unit_of_its_format` in `tests/scenario/test_displayed_values.py`.
