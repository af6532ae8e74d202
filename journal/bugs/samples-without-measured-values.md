# Some samples lacked the measured values

- **Cases:** `answers-from-run-ignores-slow-pass`, `results-tolerate-ignores-measured-rates`,
  `results-from-run-ignored-with-actual-contacts`.
- **Found by:** an independent test of 8896c97, answers and results parts.
- **Symptom:** `tune` exited with 0 at a rate that it had just contradicted, and ignored one slow
  pass of three.
- **Cause:** Only drawn samples had the corrected contacts; single losses and `actual_contacts`
  bypassed them. A link's rate was one median.
- **Fix:** One method applies the values to every sample's contacts, after its outages. A run's own
  sample also has the rate of each of its passes.
- **Failed attempts:** None.
- **Cost:** One more required replay.
- **Test:** `tests/tuner/test_measured_values.py`.
