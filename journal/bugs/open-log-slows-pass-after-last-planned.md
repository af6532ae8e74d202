# An ended log slows an added pass that follows the last planned pass

- **Cases:** `v-repairs-log-slows-pass-after-last-planned`.
- **Found by:** an independent test, repairs part. It is a regression from 0.5.0.
- **Symptom:** A change before the log's end adds a pass after the last planned one. In `whatif`, it has the log's shortfall, whereas later planned passes have their planned rates.
- **Cause:** `_add_actual_time` in `scenario/branches.py` leaves only added time before the end of the last planned pass unchanged.
- **Test:** `tests/scenario/test_ended_logs.py::test_log_does_not_slow_an_added_pass_after_the_last_planned_one`, an expected failure.
- **Rejected on paper:** Leaving every pass after the log's end unchanged. A complete file whose last pass was lost looks like a log, and all
  passes added after the plan would then escape its shortfall. That error is optimistic, and this one pessimistic.
