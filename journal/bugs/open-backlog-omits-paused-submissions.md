# Open: the backlog of a run that was stopped in a pause omits that pause's submissions

- **Found by:** an independent test, operator part.
- **Symptom:** After `control pause`, `send` and `stop`, no `--backlog-at` lists the sent files, and there is no warning.
- **Cause:** `_list_live_submissions` keeps what was created before the time, a pause's bundles are created at the run's end, and a later
  time is refused. `now` is also rounded down to a second.
- **Possible fix:** For `now` on an ended run, list all undelivered bundles of clients.
- **Expected failure:** `test_backlog_of_a_stopped_run_has_the_submissions_of_its_last_pause` in `tests/cluster/test_operator_workflows.py`.
