# `end range` beside `delay` was dropped

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-end-range-dropped`.
- **Symptom:** The delay stayed constant, without a message.
- **Cause:** The column was removed unless the start came from a range too.
- **Fix:** Only `end delay` replaces it.
- **Test:** `test_delay_at_the_end_takes_effect_in_its_unit` in `tests/scenario/test_displayed_values.py`.
