# A typed 9:45 was read as hours

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-minutes-read-as-hours`.
- **Symptom:** `9:45` under `Duration (min)` gave 35,100 s.
- **Cause:** The reader added seconds that the cell does not show.
- **Fix:** A typed time in the format `h:mm` stays as it is shown, and is refused where CSV refuses it. Both now accept it under a title in hours. Formulas and `[h]:mm` state hours, and keep their value.
- **Cost:** Such cells without a date or a title in hours need another format.
- **Test:** `test_ambiguous_cell_is_refused` in `tests/scenario/test_displayed_values.py`.
