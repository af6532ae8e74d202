# A sample lost one stated condition to another

- **Found by:** an independent test of aabbd0fe, tuner part: `tuner-error-model-drops-actual-link-values`, `tuner-from-run-erases-rate-spread`,
  `tuner-from-run-ignored-after-branch` and `tuner-from-run-skips-candidate-passes`.
- **Symptom:** `tune` stated "100 of 100" for scenarios that miss in half of their runs. An error model or a measured run turned exit status 3 into 0.
- **Cause:** Drawn samples started from the plan, measured medians overwrote drawn rates, a branch redrew the future without the measurements, and
  corrections were stored per planned row.
- **Same mistake:** Drawn outages hid the recorded ones. Measured partial damage replaced a declared `lost`. A `loss_model` plugin, or a requested pass with
  the only segment loss, was validated on one sample. An extension survived the loss of its pass.
  A measured track counted twice if intact but once if lost, so a run that lost 28% of its passes gave samples with 16%.
- **Fix:** `sample_contacts` composes all sources in one order; [samples](../samples.md) has the rules.
- **Cost:** Validation has twice the replays if there are recorded outages, an error model and random losses.
- **Test:** `tests/tuner/test_sample_conditions.py`.
