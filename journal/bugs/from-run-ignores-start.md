# `tune --from-run` misplaced measurements in a continuation without an epoch

- **Found by:** an independent tester of a35685f, operator part (`operator13-from-run-ignores-start`).
- **Symptom:** With `start = "5h30m"`, a pass that was lost at 10 h was replayed at 15 h 30 min, and `tune` exited with 0 instead of 3.
- **Cause:** Only epochs aligned the run with the scenario.
- **Fix:** Without them, the two `start` keys do. A run that did not record its own is aligned by its last contact if all its contacts then match.
- **Failed attempt:** At first only an uncut such run was recognized (`answers14-from-run-of-released-continuation`, by an independent tester of 97fd3c9).
- **Limit:** In a periodic plan without an epoch, an earlier release's continuation that began on a multiple of the period looks like a shorter run from time 0, and counts as one.
- **Cost:** None.
- **Test:** `test_measured_outage_keeps_its_time_in_a_continuation`.
