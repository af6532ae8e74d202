# Options of the wrong type raised other errors than `InputError`

- **Cases:** `answers-api-raises-other-errors`.
- **Found by:** an independent test of 8896c97, answers part.
- **Symptom:** `TuningOptions(margin="50%")` raised `TypeError`, and a path as `settings` raised
  `AttributeError`.
- **Cause:** Only ranges were checked.
- **Fix:** Types are checked, and `settings` may be a path.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/tuner/test_verdicts.py`.
