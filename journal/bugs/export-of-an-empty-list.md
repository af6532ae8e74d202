# `control export` after `--duration` has emptied a listed flow

A flow of the submissions list exists only through its rows. If `--duration` removes them all, the run keeps the empty flow and the
exported files do not, so the later flows get other stream numbers. `export` warns, and its replay has another digest. In the case
that was measured, the bytes and latencies were equal.

A fix needs either a way to declare an empty list, or a run without such flows, whose settings must then remain valid.

Test: `test_export_keeps_the_streams_after_a_list_that_the_duration_empties` in `tests/emulator/test_changed_scenarios.py`.
