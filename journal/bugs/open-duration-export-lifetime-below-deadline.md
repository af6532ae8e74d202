# Open: `tune --duration --target` exports a lifetime below a later deadline

- **Found by:** an independent test, answers part.
- **Symptom:** `flows.csv` has a lifetime of 4 h for a flow whose later row has a deadline of 12 h. No exported file names the duration.
- **Cause:** `write_outputs` builds `ExportModel` from the plan that `--duration` has cut.
- **Expected failure:** `test_exported_lifetime_covers_a_deadline_after_the_duration` in `tests/tuner/test_advice_limits.py`.
