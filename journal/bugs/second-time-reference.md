# A second time reference was ignored

- **Found by:** an independent test of aabbd0fe, answers part. Case: `answers-second-time-reference-ignored`.
- **Symptom:** One station's downlinks were a light time late.
- **Cause:** The first statement that named nodes decided.
- **Fix:** Lists of nodes add up, a term such as `ERT` must agree with them, and a list with an unknown node is named in a warning.
- **Test:** `test_every_time_reference_takes_effect_or_is_named` in `tests/scenario/test_displayed_values.py`.
