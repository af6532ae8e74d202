# Damage was drawn in time that has no antenna

- **Cases:** `operations-calibrate-late-after-handover`.
- **Found by:** an independent test of aabbd0fe, operations part.
- **Symptom:** A log had 450 MB, and its calibrated scenario delivered 800 MB.
- **Cause:** `calibrate` and `--from-run` measure damage in the usable time, and `draw_damage` put it at the scheduled ends.
- **Fix:** Partial damage is a fraction of the time that has an antenna, and lies in it. `calibrate` divides by the same time (`find_tracked_time`).
- **Rejected:** Fitting larger fractions that include the wait: they would be wrong for next week's waits.
- **Cost:** Digests change for scenarios with partial damage and passes that lack an antenna in part.
- **Test:** `tests/tuner/test_calibrated_volumes.py::test_damage_lies_in_the_time_that_has_an_antenna`.
