# The pilot run and the timing of `tune` had no deadline

- **Found by:** an independent test of aabbd0fe, by reading.
- **Symptom:** Not reproduced. The pilot replayed 30,000 bursts however long they took, and the timing took up to 20 s.
- **Cause:** Neither had the deadline of `--budget`.
- **Fix:** Both end with the budget. A partial pilot is discarded with a warning, because the results would depend on the machine.
- **Remains:** Loading the scenario and planning the pilot's routes cannot be interrupted.
- **Test:** `test_budget_ends_the_pilot_run` in `tests/tuner/test_budget.py`.
