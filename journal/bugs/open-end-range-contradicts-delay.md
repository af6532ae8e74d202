# Open: a constant range changes a stated delay

- **Symptom:** A latency of 250 ms beside start and stop ranges of 2,000 km falls to 7 ms, without a message. 0.5.0 kept it constant.
- **Cause:** `parse_csv` drops `range` beside `delay` and keeps `end range`, so the two ends come from different quantities.
- **Found by:** an independent test, inputs part.
- **Expected failure:** `test_constant_range_leaves_the_delay_constant` in `tests/scenario/test_misread_tables.py`.
