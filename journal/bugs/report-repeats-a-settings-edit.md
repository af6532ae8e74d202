# `report` stated an edit of a change's settings twice, with an empty "Its settings:"

- **Cases:** `v-answers-report-prints-empty-settings`.
- **Found by:** an independent test of 4c8e5623.
- **Symptom:** The run of a what-if option got the same remedy as "Best without a change to the plan" and as "Best".
- **Cause:** A remedy that needs a scenario was assumed to change the plan, and one that does not to consist of `--set` options.
- **Fix:** The first is omitted if it is the best. An edit of a change has no `--set` line.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/tuner/test_changed_input.py`, `test_report_edits_the_change_that_overrides_its_settings`.
