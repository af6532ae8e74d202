# An ended log slowed an added pass that followed the last planned pass

- **Cases:** `v-repairs-log-slows-pass-after-last-planned`.
- **Found by:** an independent test, repairs part. It was a regression from 0.5.0.
- **Symptom:** A change before the log's end added a pass after the last planned one. In `whatif`, it had the log's shortfall, whereas later planned passes had their planned rates.
- **Cause:** That change cannot tell a log from a complete file whose last pass was lost, so `_add_actual_time` gives the pass the link's median.
  A later branch that takes the file for a log then read that median as a recorded value.
- **Fix:** For a log, `tabulate_link_values` ignores the values of passes that changes have added after its end.
- **Rejected on paper:** Leaving every pass after the file's end unchanged, which the expected failure demanded. Without a branch after that end, the file
  is a complete record: its missing passes are lost, and an added pass keeps its shortfall. The test now has the branch of the symptom.
- **Test:** `tests/scenario/test_ended_logs.py`.
