# AM or PM on one end of a pass added 12 hours

- **Found by:** an independent tester of a35685f, operator part (`operator13-one-sided-meridiem`).
- **Symptom:** `1:50,2:10 PM` lasted 44,400 s. `13:50 AM` was 01:50. The columns `UTC offset (h)` and `zone` with `America/Los_Angeles` were ignored.
- **Cause:** The unmarked end was read on the 24-hour clock, the hour beside AM was not checked, and those columns matched no pattern.
- **Fix:** They are refused as ambiguous; a one-sided AM or PM only if the contact would last over 12 hours.
- **Failed attempt:** The first patterns took `-08:00` for an unmarked time, and refused UTC times beside a station's zone (`answers14-meridiem-beside-offset` and
  `answers14-utc-times-beside-zone-column`, by an independent tester of 97fd3c9). The next ones missed a time after a hyphen and a prefixed title
  (`core15-meridiem-after-hyphen`, `core15-prefixed-offset-column`, by one of 79e59a3).
- **Cost:** Such files need an edit.
- **Test:** `test_unclear_meridiem_on_one_end_is_refused`, `test_afternoon_hour_with_am_is_refused`, `test_other_time_zone_is_refused`.
