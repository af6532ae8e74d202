# The verdict hid wall-clock errors of short links

- **Found by:** The project's documents, as a known limit.
- **Symptom:** A 20 ms link could be 0.6 plan seconds late on the wall clock, 30 times its delay, with
  no word in the verdict.
- **Cause:** The error of links with under a minute of delay was measured against one minute.
- **Fix:** `wall_delay_error.relative` measures every link against its own delay. Above 1%, the verdict
  states the largest relative and absolute error. It remains no violation, since no program can
  guarantee it on a shared machine.
- **Failed attempts:** None.
- **Cost:** Most paced runs with short links get that sentence.
- **Test:** `tests/analysis/test_audit_command.py`: `test_wall_clock_error_of_a_short_link_is_stated`.
