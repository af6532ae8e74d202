# A column of days with an unknown title was ignored

- **Found by:** an independent test of 8896c97, inputs part (`inputs-day-column-ignored`).
- **Symptom:** A week of passes fell on one day. `2300` beside a single date became 2,300 s.
- **Cause:** Only full timestamps in the first rows, and three title prefixes, were recognized. A
  plan's ignored columns caused no message.
- **Fix:** Clock times are refused beside any column whose cells look like dates or whose title has
  a word for a day. Every other ignored column with data is named in a warning, and a second one
  says that the clock times count from the plan's start. Bare numbers that could all be `hhmm` or
  `hhmmss` are refused beside a date.
- **Rejected:** Refusing clock times beside every numeric column. It would refuse each list that has
  an `id`, where `1:30:00` is a documented duration.
- **Cost:** Plans with extra columns print warnings.
- **Test:** `tests/scenario/test_time_columns.py`,
  `test_time_of_day_beside_an_unknown_day_column_is_refused` and the two after it.
