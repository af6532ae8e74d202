# Biases of `calibrate` (K58)

- **Found by:** the coverage measurements in [calibration](../calibration.md).

| Symptom | Cause | Result |
|---|---|---|
| A link that ran out of data counted as slow | Every volume counted as a capacity | Fixed, where the scenario's flows describe the log. A pass by whose end its sender's volumes reach its traffic, within 2%, is only a lower bound (`drained_passes.py`). |
| With declared weather, `late` and `cut_short` were 0.008 too high | Passes with both causes were neither deducted nor in the denominator | Either cause now decides half of them. On seeds 6000 to 6149, both biases fell from +0.008 to +0.002, and that of `interrupted` went from -0.003 to -0.006. Coverage is unchanged. |
| The coverage table used development seeds | | Measured again on seeds 5000 to 5099, in [calibration](../calibration.md#new-seeds) |
| A hidden interruption lowers the rate factor | A pass at 80% of the rate, and one at the full rate with an unlogged gap of 20%, have the same row | No fix exists: no estimator can separate equal logs. The expected volume is right, and the intervals cover both. |

- **Limit:** Without the flown flows, a drained link's log equals a slow link's. A relay is recognized only if the logged links carry all traffic that does
  not come from their receivers.
- **Test:** `tests/tuner/test_calibrated_volumes.py::test_link_that_ran_out_of_data_is_not_slow` and the two after it.
