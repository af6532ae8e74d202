# Tested advice was not what its options did

- **Cases:** `answers-advice-options-have-no-effect`, `pages-options-omit-plan-changes`.
- **Found by:** an independent test of 8896c97, answers and pages parts.
- **Symptom:** `run` with the options of a change that "recovers all" recovered nothing.
- **Cause:** The replay also replaced the keys that outrank a pattern, and added passes. The printed
  options did neither.
- **Fix:** The replay, the descriptions, the options and `request.txt` use one list of assignments.
  Advice with passes is written to `RUN/advice/`, and its replay loads those files.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/tuner/test_stated_results.py`.
