# One failed sync of `served.json` failed a run without a launcher

- **Found by:** An independent tester of 60c8ed5, core part (`core14-supervisor-sync-error-fails-run`).
- **Symptom:** The run failed with "the supervisor failed: [Errno 5]", where a launcher would have tried again.
- **Cause:** When [the supervisor starts the clock](clock-needs-launcher.md), it retried a `RunError`, but no `OSError`.
- **Fix:** It retries both, with the same rate-limited warning as a launcher.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/cluster/test_clock_without_launcher.py`, `test_supervisor_retries_a_failed_write_of_the_served_epoch`.
