# Open: an antenna has different names in two simple schedules

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-schedule-station-names`.
- **Symptom:** An update without the second site of `ANT1` is refused with "unknown node 'ANT1'".
- **Cause:** The site is a prefix only if the same file repeats the aperture.
- **Possible fix:** Keep each planned node's site and aperture, and resolve further schedules by both. Not attempted.
- **Expected failure:** `test_antenna_has_one_name_in_all_schedules` in `tests/scenario/test_displayed_values.py`.
