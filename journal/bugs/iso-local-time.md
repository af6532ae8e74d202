# `ISO-LTZ` times were refused for lack of the offsets that they had

- **Found by:** an independent test of 8896c97, replay part (`replay-access-report-iso-local-time`).
- **Symptom:** Exit status 2, with advice that could not help.
- **Cause:** Only three spellings of local time accepted an offset.
- **Fix:** One pattern, for reports and CSV files. TAI and GPS reports are no longer advised to add
  offsets.
- **Cost:** None.
- **Test:** `tests/scenario/test_access_reports.py`, `test_local_iso_time_is_read_by_its_offset`.
