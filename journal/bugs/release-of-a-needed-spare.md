# `passes` released a spare pass whose need no sample showed

- **Cases:** K53.
- **Found by:** the measurements of [the pass search](../pass-search.md).
- **Symptom:** With `lost = "0.1%"`, it released all passes but the two that the products need.
- **Cause:** Only 20 random samples verified a release.
- **Fix:** A release must also cost nothing when any one of the 32 most critical remaining passes is lost.
- **Failed attempts:** None.
- **Limit:** Rare weather, crashes and double losses are left to the samples. A request that cures only the
  scenario's own sample is still kept, as `run` reproduces that cure; the output says that chance can explain it.
- **Cost:** With `lost` in the error model, 32 to 128 replays per tested set, and smaller releases.
- **Test:** `tests/tuner/test_passes.py`, `test_spare_pass_is_kept_for_a_loss_that_no_sample_has`.
