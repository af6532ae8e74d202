# A contact file with day numbers was put on the wrong dates

- **Found by:** an independent test of 8896c97, inputs part (`inputs-day-of-year-file-misdated`).
- **Symptom:** An update's pass was 18 h early; with `epoch`, a whole plan was four days early.
- **Cause:** Midnight of the file's lowest day became plan time 0, whatever the epoch.
- **Fix:** A `doy` is in the epoch's year, as in a submissions list. Other day numbers that cannot
  be aligned are refused.
- **Cost:** None.
- **Test:** `tests/scenario/test_time_columns.py`, `test_day_of_year_is_in_the_year_of_the_epoch`
  and the one after it.
