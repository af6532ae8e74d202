# Open: a word such as "down" in a mapped title inverts its flag

- **Symptom:** Under `Down-link booked` or `Pass/Fail`, exactly the rows with `no` are contacts. 0.5.0 kept those with `yes`.
- **Cause:** In `_classify_title`, any negative word wins. Conversely, "pass" is a positive word, so `yes` under `Pass aborted` is a contact.
- **Found by:** an independent test, inputs part.
- **Expected failure:** `test_mapped_flag_with_an_incidental_negative_word_is_not_inverted` in `tests/scenario/test_misread_tables.py`.
