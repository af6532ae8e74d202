# `tune --target ion` refused a backlog that `report` wrote

- **Cases:** `answers2-target-refuses-continuation`.
- **Found by:** an independent tester of 8b85335, answers part.
- **Symptom:** Exit status 2, "no route within one node", if fragments were at their destination.
- **Cause:** The check of 50a06c7 took a backlog's custodian for its source.
- **Fix:** The check exempts backlogs.
- **Failed attempts:** None. **Cost:** None.
- **Related:** `links` then gave those rows to ION, which sent them to a relay and back, in 50 s. The
  start script now counts them as received, and the manual says not to send them.
- **Test:** `test_ion_export_accepts_a_backlog_at_its_destination`,
  `test_backlog_at_its_destination_is_not_sent_through_ion`.
