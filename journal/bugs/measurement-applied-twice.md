# A deviation was applied to a plan that already had it

- **Cases:** `answers-from-run-applies-correction-twice`.
- **Found by:** an independent test of 8896c97, answers part.
- **Symptom:** A measured light time of 15 min became 25 min, and delivery was "proved impossible".
- **Cause:** Deviations were measured against the run's plan, and applied to the scenario's.
- **Fix:** Measured values are compared with the scenario's plan. For a pass that it lacks, the
  deviation is limited to that from the run's own plan: otherwise last week's light time would
  contradict next week's correct plan.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/tuner/test_measured_values.py`.
