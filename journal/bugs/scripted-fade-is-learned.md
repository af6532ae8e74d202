# `tune --from-run` learned a scripted fade as random damage

- **Found by:** an independent test of aabbd0fe, tuner part: `tuner-from-run-repeats-scripted-fade`.
- **Symptom:** With a `change` fault of 100% loss, "2 of 2 used passes were damaged", and a scenario that always delivers failed validation.
- **Cause:** A silence counted as scripted only if it was as short as a burst. Scripted losses, rates and delays also entered the link's averages.
- **Fix:** A silence is an outage only if the scripted loss cannot explain it. Bursts within a `change` fault do not measure the values that it sets.
- **Test:** `test_scripted_change_is_not_measured_again` in `tests/tuner/test_sample_conditions.py`.
