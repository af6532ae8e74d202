# A miss under the measured outages was not reported

- **Cases:** `answers-from-run-hides-missed-outage`.
- **Found by:** an independent test of 8896c97, answers part.
- **Symptom:** `tune` exited with 0 although its replay of the measured run lost a third of the
  data.
- **Cause:** That sample was replayed, but had no part in the verdict.
- **Fix:** Its miss is stated and diagnosed, and the exit status is 3.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/tuner/test_measured_values.py`.
