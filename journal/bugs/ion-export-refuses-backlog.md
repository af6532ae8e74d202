# `tune --target ion` refused a backlog that `report` wrote

- **Cases:** `answers2-target-refuses-continuation`.
- **Found by:** an independent tester of 8b85335, answers part.
- **Symptom:** Exit status 2, "no route within one node", if fragments were at their destination.
- **Cause:** The check of 50a06c7 took a backlog's custodian for its source.
- **Fix:** The check exempts backlogs.
- **Failed attempts:** None. **Cost:** None.
- **Test:** `test_ion_export_accepts_a_backlog_at_its_destination`.
