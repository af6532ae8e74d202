# `calibrate` counted future and cancelled passes as lost

- **Cases:** `answers-calibrate-unflown-rows`.
- **Found by:** an independent test of aabbd0fe, answers part.
- **Symptom:** 12 `scheduled` rows gave `lost = 40%`. `failed` rows with the planned volume were intact.
- **Cause:** The status column was recognized, and then ignored.
- **Fix:** Cancelled, running and future passes are omitted, and are not unlisted either. A failed row with a whole volume is a lost pass. Both are named.
  If no row is marked as flown, `scheduled` rows with a volume count: that status was never updated.
- **Test:** `tests/tuner/test_calibrated_volumes.py::test_unflown_passes_are_omitted` and the two after it.
