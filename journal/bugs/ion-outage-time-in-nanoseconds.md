# A refusal gave an outage's time in nanoseconds

- **Found by:** an independent tester of the fixes after 4ee862d.
- **Symptom:** `tune --target ion` named an outage "at about 2 h 34 min 27789473684 ns".
- **Cause:** The time includes the modeled wait of a block, and `describe_plan_time` is exact.
- **Fix:** The message rounds it down to a second.
- **Cost:** None.
- **Test:** `test_ion_loses_the_bundles_of_an_outage_that_outlasts_its_retries` in `tests/tuner/test_target_knowledge.py`.
