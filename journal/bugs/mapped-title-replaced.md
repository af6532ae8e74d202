# A mapping read another column than it named

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-mapped-title-replaced`.
- **Symptom:** `start=BOT (SCET)` read `BOT`.
- **Cause:** A mapped title was reduced to a pattern without its unit and reference.
- **Fix:** A column with the whole title has that meaning alone. The pattern serves only if no column has it.
- **Test:** `test_mapping_reads_the_very_column_that_it_names` in `tests/scenario/test_displayed_values.py`.
