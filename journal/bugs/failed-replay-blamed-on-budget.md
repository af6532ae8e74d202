# `report` blamed its budget for a missing plugin

- **Cases:** `connectors-report-blames-budget-for-missing-plugin`.
- **Found by:** an independent tester of 8896c97, connectors part.
- **Symptom:** It asked for a larger budget, and repeated that after the plugin was installed.
- **Cause:** A failed replay counted as untried, and the result was cached.
- **Fix:** The error is shown, and the result is not cached.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/tuner/test_plugin_changes.py`.
