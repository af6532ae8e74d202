# Open: a 0 that a workbook shows as No keeps its pass

- **Symptom:** A column `Active` of 1 and 0 in the format `"Yes";"Yes";"No"` is ignored. 0.5.0 skipped the rows with 0.
- **Cause:** `_split_format` takes the first section for every value, and `_format_number` uses a section without digits as both prefix and suffix.
- **Found by:** an independent test, inputs part.
- **Expected failure:** `test_zero_that_is_shown_as_no_skips_its_row` in `tests/scenario/test_misread_tables.py`.
