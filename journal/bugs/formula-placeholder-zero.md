# A formula that was never calculated was read as 0

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-formula-placeholder-zero`.
- **Symptom:** A light time of 750.5 s was 0.
- **Cause:** XlsxWriter stores 0 and sets `fullCalcOnLoad`; only an absent result was refused.
- **Fix:** A result of 0 under that flag is refused. The flag is read from the XML, since openpyxl takes an absent one for true.
- **Test:** `test_formula_result_of_zero_needs_a_calculation` in `tests/scenario/test_displayed_values.py`.
