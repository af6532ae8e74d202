# `calibrate` took a varying margin for a shift

- **Case:** `v-exports-calibrate-margin-taken-for-shift`.
- **Found by:** an independent test of 32e22c8e, exports part.
- **Symptom:** With margins of 0 to 120 s, a rate factor of 0.700 came out as 0.691 to 0.695, and its interval missed in 5 of 6 logs.
- **Cause:** Any overhang above the link's median margin counted as a shift, so half of the late or short passes gained time without data.
- **Fix:** The overhang must exceed every margin of the link, or the row's volume per planned time must be a high outlier among the link's whole passes.
- **Cost:** A shift that is within both the margins' and the volumes' scatter counts as a late start or an early end, at a higher rate.
- **Test:** `tests/tuner/test_calibrated_volumes.py::test_varying_margin_is_no_shift` and the one after it.
