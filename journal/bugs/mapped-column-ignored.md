# A mapped column lost to its unmapped alternative

- **Found by:** an independent test of `calibrate --column` on 4142f118.
- **Symptom:** With `--column 'duration (min)=Locked'`, a log's scheduled `end` was read instead, without a warning, so short
  passes were not `cut_short`. So were `from` and `to` instead of a mapped `link`, and in plans also `delay` instead of a mapped `range`.
- **Cause:** The readers prefer one column of each such pair, and did not know which was mapped.
- **Fix:** `MappedFields` removes the unmapped alternative, which is then reported as ignored. The error for an unknown unit
  now suggests units of the column's own kind; it advised `volume (UTC)`.
- **Test:** `test_mapped_column_replaces_its_unmapped_alternative` in `tests/tuner/test_calibration.py`, and
  `test_mapped_duration_and_range_replace_an_unmapped_end_and_delay` in `tests/scenario/test_schedule_formats.py`.
