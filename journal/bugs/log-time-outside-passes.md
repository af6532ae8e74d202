# `calibrate` misread logged time outside the planned passes

- **Cases:** `operations-calibrate-shifted-pass`, `inputs-log-row-at-plan-edge`.
- **Found by:** an independent test of aabbd0fe, operations and inputs parts.
- **Symptom:** One shifted pass turned a rate factor of 0.70 into 0.91. A station's margins before the first and after the last pass made both `interrupted`.
- **Cause:** Such time carried nothing inside the plan, and a proportional volume outside it. The rate factor was an unweighted mean.
- **Fix:** `row_times.py` moves the time by which a pass was shifted, beyond the link's median margin, into the pass. A row beyond the plan keeps its volume
  unless the link's other rows show that it was cut. The factor is the ratio of the sums.
- **Limit:** A scenario does not record whether `epoch` or `end` cut a pass. If a link has no other row, the planned rate is the reference.
- **Test:** `tests/tuner/test_calibrated_volumes.py`, from `test_shifted_pass_keeps_the_rate_factor` to `test_pass_that_the_end_cuts_keeps_its_rate`.
