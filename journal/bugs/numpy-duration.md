# A warning about a pass raised `TypeError`

- **Found by:** an independent test of 8896c97, protocol part (`protocol-pass-warning-traceback`).
- **Symptom:** `check` and `run` crashed on a pass that ended at 3012.25 s.
- **Cause:** `Decimal` does not accept a NumPy integer.
- **Fix:** The formatter converts it, for all callers.
- **Cost:** None.
- **Test:** `tests/scenario/test_extreme_values.py`,
  `test_warning_about_a_pass_has_its_fractional_time`.
