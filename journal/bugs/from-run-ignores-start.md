# `tune --from-run` misplaced measurements in a continuation without an epoch

- **Found by:** an independent tester of a35685f, operator part (`operator13-from-run-ignores-start`).
- **Symptom:** With `start = "5h30m"`, a pass that was lost at 10 h was replayed at 15 h 30 min, and `tune` exited with 0 instead of 3.
- **Cause:** Only epochs aligned the run with the scenario.
- **Fix:** Without them, the two `start` keys do. A run that did not record its own counts as uncut if its last contact is that of the uncut scenario, and otherwise as starting with it.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_measured_outage_keeps_its_time_in_a_continuation`.
