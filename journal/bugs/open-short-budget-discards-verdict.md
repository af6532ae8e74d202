# Open: a repeated `tune` whose budget ends its pilot run discards the earlier verdict

- **Found by:** an independent test, scaling part. It is a regression of f7f40d43.
- **Symptom:** After 96 replays of `relay`, the same command with `--budget 0.01s` reuses none, has no verdict, and moves the earlier result to `previous/`.
  25340c81 reuses 88 of its 90, and repeats the verdict. `trials.jsonl` remains, so a longer budget restores the result.
- **Cause:** The pilot's result is not stored, and the model without it has other trial keys.
- **Expected failure:** `test_repetition_with_a_short_budget_keeps_the_verdict` in `tests/tuner/test_budget.py`.
