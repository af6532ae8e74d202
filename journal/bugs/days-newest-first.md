# Days of two months or years were read as of one

- **Found by:** an independent tester of 4ee862d, answers part (`answers8-newest-first-days-misread`).
- **Symptom:** The days 2, 1, 31, 30 became a plan of 31 days. Different values of `year` beside `day` were ignored.
- **Cause:** Only a fall of the day number counted as a restart.
- **Fix:** Rows whose days fall at least as often as they rise are also checked in reverse order. Several years beside `day` are refused.
- **Failed attempt:** Requiring more falls than rises missed 2, 1, 31 (`changes9-three-days-newest-first`).
- **Not changed:** The days 1, 31 alone are read as written. If a file is sorted by link and no link's own days restart, the order shows nothing, and the numbers
  are read as written.
- **Cost:** None measured.
- **Test:** `test_days_of_two_months_are_refused_if_the_newest_is_first`, `test_days_of_two_years_are_refused`.
