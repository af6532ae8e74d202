# A unit in a number format was dropped

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-number-format-units`.
- **Symptom:** A cell that showed `12.5 min` was 12.5 s.
- **Cause:** The reader looked only for `%` in a format.
- **Fix:** A unit beside the digits, and a zone beside a date, are part of the cell. A format with text between digits, or with a unit that depends on the value, gives text that no parser accepts; an error in the reader would also refuse ignored columns.
- **Failed attempt:** Taking all of a format's text made `"Yes";"Yes";"No"` into `Yes0Yes`, and refused `"Day "0`. It missed `0.0,` without a unit
  (an independent test: `flag-format-keeps-inactive-pass`, `format-scale-ignored`).
- **Test:** `test_cell_has_the_unit_of_its_format` in `tests/scenario/test_displayed_values.py`.
