# `control export` after `--duration` had emptied a listed flow (K48)

- **Found by:** a test of `control export` with `--duration`.
- **Symptom:** `export` warned, and its replay had another digest.
- **Cause:** A flow of the submissions list existed only through its rows. The run kept the empty flow and the files did not, so later flows got other
  stream numbers. A `start` after all of a flow's rows did the same.
- **Fix:** With `files.keep_empty_flows`, a row at the plan's end declares its flow, and `export` writes one for each empty flow. Letting every such row
  declare a flow would have renumbered the streams of existing scenarios.
- **Test:** `test_export_keeps_the_streams_after_a_list_that_the_duration_empties` in `tests/emulator/test_changed_scenarios.py`.
