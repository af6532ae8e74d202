# A repeated `tune` whose budget ended its pilot run discarded the earlier verdict

- **Found by:** an independent test, scaling part. It was a regression of f7f40d43.
- **Symptom:** After 96 replays of `relay`, the same command with `--budget 0.01s` reused none, had no verdict, and moved the earlier result to `previous/`.
- **Cause:** The pilot's result was not stored, and the model without it has other trial keys.
- **Fix:** `PilotCache` stores the measured columns and the findings in `pilots/`, under the key of the scenario's own trial. A repetition runs no pilot.
  An unreadable file is measured again.
- **The model without a pilot:** Its trials have their own keys, and `--plan-only` stores none. They could not hide a condition either: the pilot only
  supplies candidate timers and limits, and every sample has the scenario's faults and actual values.
- **Tests:** `test_repetition_with_a_short_budget_keeps_the_verdict` and `test_budget_that_ends_the_pilot_run_reuses_no_trial` in `tests/tuner/test_budget.py`.
