# A verified remedy was not the scenario that was written

- **Cases:** `answers-verified-remedy-loses-data-after-start`,
  `answers-verified-remedy-refused-by-run`.
- **Found by:** an independent test of 8896c97, answers part.
- **Symptom:** `run` lost 6 MB of 14 MB with a verified remedy of a continuation, and refused others
  for an unknown flow or hop.
- **Cause:** Trials changed the plan in memory. The writer cut the schedule at `start`, so antennas
  were allocated anew, and it kept the settings of flows and links that it did not write.
- **Fix:** Each trial of a remedy writes its files and loads them. A scenario keeps its contacts
  from before `start`; added passes and the writer use those, and the files keep `start`. The writer
  omits the settings of names that the files lack.
- **Twin:** With `--target`, trials lack the stated stores, so one more replay checks the files.
- **Failed attempts:** None.
- **Cost:** Each such trial writes and loads a scenario once.
- **Test:** `tests/tuner/test_stated_results.py`.
