# Choosing a sheet took minutes

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-sheet-selection-unbounded`.
- **Symptom:** A formatted sheet without values took 122 s.
- **Cause:** The search for a value ignored the cell limit, and openpyxl pads rows.
- **Fix:** The source is searched first, and the limit applies. The case takes 1.4 s.
- **Test:** `test_choice_of_a_sheet_reads_no_cell_of_one_without_values` in `tests/scenario/test_displayed_values.py`.
