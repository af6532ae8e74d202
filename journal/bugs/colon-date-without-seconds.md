# `2030:044:14:05` lost its hour

- **Found by:** an independent test of 8896c97, inputs part (`inputs-colon-date-without-seconds`).
- **Symptom:** It was read as 00:14:05.
- **Cause:** To parse a date once per hour, the reader cut the last `:NN:NN` from each cell as
  minutes and seconds.
- **Fix:** The cut needs an hour of one or two digits before it, or the start of a duration. That is
  the rule of `parse_timestamp`.
- **Cost:** None.
- **Test:** `tests/scenario/test_time_columns.py`, `test_colon_before_the_hour_without_seconds`.
