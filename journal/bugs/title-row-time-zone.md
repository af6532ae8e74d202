# `All times in AEST` was read as UTC

- **Found by:** an independent test of 8896c97, inputs part (`inputs-title-row-time-zone`).
- **Symptom:** Contacts were off by up to 10 h, with no message.
- **Cause:** The reader searched for a list of zones, and only above the header.
- **Fix:** Whatever follows a phrase such as `times in` or `time zone` must be UTC, a unit or a
  format, in title rows and comments. The statement is ignored if no time depends on it, so `All
  times in MET` above offsets still loads.
- **Cost:** A title such as `Pass times in March` above dates is refused, with its line.
- **Test:** `tests/scenario/test_time_columns.py`, `test_other_time_zone_is_refused`.
