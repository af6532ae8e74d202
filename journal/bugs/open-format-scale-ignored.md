# Open: a number format's scale is ignored without a unit

- **Symptom:** Under `Rate (Mbit/s)`, 2000 in the format `0.0,` shows 2.0 and is read as 2 Gbit/s, without a message.
- **Cause:** `_format_number` applies the commas only if the format has a suffix.
- **Found by:** an independent test, inputs part.
- **Expected failure:** `test_scaled_number_is_read_as_it_is_shown` in `tests/scenario/test_misread_tables.py`.
