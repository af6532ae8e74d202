# A mapped title in another time system was read as UTC

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-mapped-title-time-zone`.
- **Symptom:** `--column "start=AOS JST"` made 04:55 JST into 04:55Z.
- **Cause:** Only remarks and unmapped titles were checked for a zone.
- **Fix:** Such a title counts as a remark that states the zone, so the same code refuses times without an offset. UTC in the title or the key overrides it.
- **Failed attempt:** Without that exception, `JWST AOS (UTC)` was refused (an independent test, `utc-title-taken-for-zone`).
- **Test:** `test_mapped_title_with_another_time_system_needs_offsets` in `tests/scenario/test_displayed_values.py`.
