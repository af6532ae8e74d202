# Days of two months were reordered, and a column of AM and PM was ignored

- **Found by:** an independent tester's leads, inputs part.
- **Symptom:** Under `day`, the rows 30, 31, 1 put the last pass first. `3:00` beside a cell `PM` was read as
  03:00, with only the warning about an ignored column.
- **Cause:** Only days of the year were checked for a restart, and no check looked at such a column.
- **Fix:** Both are refused as ambiguous: days up to 31 that fall by over 15, except where no earlier link or flow
  recurs and the later rows return to the days of earlier ones; and a column of only AM and PM beside times whose hours are all from 1 to 12.
- **Failed attempt:** A comparison with the first row's day missed a plan that starts on day 1, and refused one that
  is sorted by link (`changes5-next-month-days-misread`, `changes5-unsorted-days-refused`, by an independent tester).
  A comparison within each link missed stations that take turns (`hosts6-rotating-links-days-misread`), and
  excusing any link's first row missed a new one among them (`hosts7-new-link-hides-next-month`).
- **Cost:** A link whose rows are in no order is refused too. The days 1, 30, 1, 30 of one link, which a test had accepted, are ambiguous.
- **Test:** `tests/scenario/test_time_columns.py`, `test_days_of_two_months_are_refused` and the five after it.
