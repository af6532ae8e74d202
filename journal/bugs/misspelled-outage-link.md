# A misspelled node in a list of links was accepted

- **Found by:** an independent test of aabbd0fe, answers part. Case: `answers-misspelled-outage-link`.
- **Symptom:** `tune` validated without the outages of that link, and nothing said so.
- **Cause:** Only a rule without any match caused a warning.
- **Fix:** Each element of `link` and `link_type` without a match does. It is no error, since a calibrated model serves plans with other links.
- **Test:** `test_each_unmatched_pattern_of_an_error_model_rule_is_named` in `tests/scenario/test_displayed_values.py`.
