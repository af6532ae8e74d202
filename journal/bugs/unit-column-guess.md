# Sizes depended on the order of the rows

- **Found by:** an independent test of 8896c97, inputs part
  (`inputs-unit-column-guessed-from-first-rows`).
- **Symptom:** An `instrument` column with `MB` multiplied the sizes by a million; a `unit` column
  that started empty was ignored.
- **Cause:** The first non-empty cell within 100 lines decided what a column was.
- **Fix:** `csv_columns.py` decides from the sorted distinct cells of the whole column. Without a
  title that says so, a column gives the unit only of its left neighbor, if it is untitled, or of a
  rate, which has no other reading. Otherwise a column of units is refused.
- **Cost:** A file with extra columns is scanned twice. A unit column titled `Einheit` must be
  titled `unit`.
- **Test:** `tests/scenario/test_columns.py`, `test_unit_column_applies_wherever_its_first_cell_is`
  and the one after it.
