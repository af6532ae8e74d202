# `tune` lost a signal while its confirming run closed

- **Cases:** `results-tune-ignores-sigterm`.
- **Found by:** an independent test of 8896c97, results part.
- **Symptom:** It went on for the rest of its budget, and exited with 0.
- **Cause:** A signal only asked the launcher to stop, and the tuner noticed that only if the run
  ended early.
- **Fix:** The tuner reads the launcher's request after each run. A finished run is kept for the
  next command.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/tuner/test_tune_command.py`.
