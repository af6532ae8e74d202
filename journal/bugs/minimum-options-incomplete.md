# The `run` options of a minimum lacked `--duration` and `--settings`

- **Cases:** `operations-minimum-options-incomplete`.
- **Found by:** an independent test of aabbd0fe, operations part.
- **Symptom:** A run with the printed options lost 140 MB of 300 MB.
- **Cause:** The line had only the variant, the minimum and the load.
- **Fix:** It has both options, and the output names the duration. For a run directory, whose seed, load and
  settings no options restore, the minimum is written as a scenario.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/tuner/test_minimum.py`.
