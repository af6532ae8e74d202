# An outage within a scripted loss makes `--from-run` learn that loss again

- **Cases:** `v-repairs-outage-in-fade-learns-loss`.
- **Found by:** an independent test, repairs part. 3ad48348 introduced it.
- **Symptom:** If an outage or a crash truncates a long burst within a `change` fault with a low loss, the run contradicts its own scenario. The link then has that loss outside the fault too.
- **Cause:** `_contradicts_loss` in `tuner/learning/link_estimates.py` omits only silent bursts, so the truncated burst counts as segment loss.
- **Test:** `tests/tuner/test_scripted_losses.py::test_scripted_loss_around_an_outage_is_not_learned`, an expected failure.
