# The check of time zones was both too lax and too strict

- **Found by:** an independent tester of 8b85335, inputs part (`inputs2-declared-zone-read-as-utc`,
  `inputs2-utc-plan-refused-for-title-text`).
- **Symptom:** `Time zone: JST (UTC + 9)` was read as UTC, and a UTC plan titled `(HST)` was
  refused. The first fix of title rows had introduced both.
- **Cause:** One rule covered every phrase, and any `UTC` or format later in the line satisfied it.
- **Fix:** A declaration is judged by its first value, and always counts. A mere mention counts only
  if neither the times nor their titles state UTC. A column titled like a day must also hold numbers
  or weekdays.
- **Failed attempt:** At first any `UTC` in the line voided a mention, even `(UTC+9)`
  (`clients3-utc-offset-title-read-as-utc`, by an independent tester of ab4fc20).
- **Later:** `Pass times for HST (UTC)`, which 0.3.0 read, was still refused. A name directly before `(UTC)` now states no zone.
  Treating every name after `for` as a mention misread real zones (`changes5-zone-after-for-read-as-utc`).
- **Cost:** None.
- **Test:** `tests/scenario/test_time_columns.py`, the last two tests.
