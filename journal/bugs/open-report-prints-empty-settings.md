# Open: `report` prints an empty "Its settings:" for the run of a what-if option

- **Found by:** an independent test, answers part.
- **Symptom:** A remedy that only edits the settings of `[branch]` is stated twice, first with no options after "Its settings:".
- **Cause:** `try_remedies` keeps `best_settings` whenever the best attempt needs a scenario, as such an edit does. `_describe_attempts`
  formats only assignments.
- **Expected failure:** `test_report_prints_no_empty_settings` in `tests/tuner/test_advice_limits.py`.
