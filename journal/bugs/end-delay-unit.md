# One of two delays was read in seconds

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-end-delay-unit`.
- **Symptom:** `8,3,ms` gave a delay from 8 ms to 3 s.
- **Cause:** A unit column had one target.
- **Fix:** It covers both delays. A bare delay beside a title in another unit is refused.
- **Test:** `test_delay_at_the_end_takes_effect_in_its_unit` in `tests/scenario/test_displayed_values.py`.
