# A pass with UTC offsets lasted a day longer

- **Found by:** an independent tester of 4ee862d, answers part (`answers8-offset-end-adds-a-day`).
- **Symptom:** `2030-01-01,17:00-08:00,17:10-08:00` was read as 87,000 s. With an offset on only the start, 10 minutes
  became 130.
- **Cause:** That end is 25:10 in UTC, and took the branch for `24:00`, which compares with the start's UTC time of day.
- **Fix:** Both are compared in the end's own offset. An offset on only one of them is refused.
- **Failed attempt:** The first refusal missed dated starts, AM and PM, and `GMT +10:00`
  (`changes9-one-sided-offset-still-misread`, by an independent tester of 2e48da9). The second missed a dated end
  (`answers10-offset-on-dated-end-accepted-again`).
- **Cost:** None measured.
- **Test:** `test_time_of_day_with_an_offset_ends_its_contact`, `test_unclear_end_beside_an_offset_is_refused`.
