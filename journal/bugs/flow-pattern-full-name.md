# A pattern for a backlog flow's name had no effect

- **Found by:** an independent test of 8896c97, inputs part (`inputs-flow-pattern-without-effect`).
- **Symptom:** `flows.*@orbiter.lifetime` did nothing, and caused no warning.
- **Cause:** Patterns were applied by class, but checked by class and name.
- **Fix:** Both use class and name.
- **Cost:** None.
- **Test:** `tests/scenario/test_ineffective_input.py`,
  `test_pattern_matches_the_name_of_a_backlog_flow`.
