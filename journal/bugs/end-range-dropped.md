# `end range` beside `delay` was dropped

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-end-range-dropped`.
- **Symptom:** The delay stayed constant, without a message.
- **Cause:** The column was removed unless the start came from a range too.
- **Fix:** It is named as ignored.
- **Failed attempt:** Reading it made a latency of 250 ms, which included processing, fall to 7 ms (an independent test, `end-range-contradicts-delay`).
- **Test:** `test_end_range_beside_a_delay_is_named_as_ignored` in `tests/scenario/test_displayed_values.py`.
