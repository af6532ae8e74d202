# Trials of an earlier version of a plugin were reused

- **Cases:** `answers-stale-trials-after-plugin-change`.
- **Found by:** an independent test of 8896c97, answers part.
- **Symptom:** `tune` exited with 0 without a replay, while `run` delivered 3.7 MB of 10 MB.
- **Cause:** The keys covered only the name of a plugin, and that of `remedies.json` covered no
  code.
- **Fix:** The keys of trials, confirming runs and `remedies.json`, and the check of a daemon,
  include the version and the Python files of each plugin in use. A trial's key no longer includes
  paths and line numbers.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/tuner/test_plugin_changes.py`.
