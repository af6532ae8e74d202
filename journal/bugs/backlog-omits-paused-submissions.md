# The backlog of a run that was stopped in a pause omitted what it had accepted then

- **Found by:** an independent test of aabbd0fe, operator part.
- **Symptom:** `report --backlog-at now` listed one of four held bundles, without a warning.
- **Cause:** It kept the submissions before that time, which is rounded down to a second. Those of a pause are at the time reached, or just after it.
- **Fix:** The latest backlog counts all submissions and acknowledgements of clients.
- **Test:** `test_backlog_of_a_run_that_is_stopped_in_a_pause_has_its_unreceived_bundles` in `tests/cluster/test_control.py`.
