# `passes` released a needed spare pass that the scenario's own sample had lost

- **Cases:** `v-answers-release-of-spare-lost-in-own-sample`, K53.
- **Found by:** an independent test of the fix of K53.
- **Symptom:** With `lost = 0.01`, seed 166 released a spare that seed 0 kept.
- **Cause:** Each single loss was added to the own sample. A spare that it had lost helped neither with nor without the release.
- **Fix:** The single losses use a sample without random outages and crashes after `--at` (`Sample.is_intact`). It keeps the drawn rates, so that a spare has its usual capacity.
- **Failed attempts:** None.
- **Cost:** One more replay per tested set.
- **Test:** `tests/tuner/test_passes.py`, `test_only_spare_of_a_product_is_kept`.
