# With small segments, `--from-run` learns a scripted loss again

- **Cases:** `v-repairs-small-segments-learn-scripted-loss`.
- **Found by:** an independent test, repairs part. 3ad48348 introduced it.
- **Symptom:** With `ltp.segment_size = 512`, a run contradicts its own scenario's `change` fault with a loss. The link then has that loss outside the fault too.
- **Cause:** `_contradicts_loss` in `tuner/learning/link_estimates.py` scales the expected loss only upward from 1,400 bytes. The emulator scales it downward too.
- **Test:** `tests/tuner/test_scripted_losses.py::test_scripted_loss_of_small_segments_is_not_learned`, an expected failure.
