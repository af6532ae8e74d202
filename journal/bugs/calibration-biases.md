# Biases of `calibrate` (K58)

- **Found by:** the coverage measurements in [calibration](../calibration.md).

| Symptom | Cause | Result |
|---|---|---|
| A link that ran out of data counted as slow | Every volume counted as a capacity | Open. An attempt was reverted; see below. |
| With declared weather, `late` and `cut_short` were 0.008 too high | Passes with both causes were neither deducted nor in the denominator | Either cause now decides half of them. On seeds 6000 to 6149, both biases fell from +0.008 to +0.002, and that of `interrupted` went from -0.003 to -0.006. Coverage is unchanged. |
| The coverage table used development seeds | | Measured again on seeds 5000 to 5099, in [calibration](../calibration.md#new-seeds) |
| A hidden interruption lowers the rate factor | A pass at 80% of the rate, and one at the full rate with an unlogged gap of 20%, have the same row | No fix exists: no estimator can separate equal logs. The expected volume is right, and the intervals cover both. |

- **Test:** `tests/tuner/test_calibrated_volumes.py::test_passes_with_two_causes_are_counted_once`.

## Failed attempt: drained passes

Commit 32e22c8e took a pass for a lower bound if its sender's volumes so far reached its flows' traffic, within 2%. It fixed its two test logs. An
independent test of it found three optimistic answers in plain use:

| Case | Truth | With the rule | Cause |
|---|---|---|---|
| `v-exports-calibrate-omits-lost-passes` | `lost` 0.20 | 0.059 (0.029 to 0.106) | From the 50th pass on, 2% of the cumulative traffic exceeds one pass's backlog |
| `v-exports-calibrate-erases-cut-short` | `cut_short` 0.333 | 0 (0 to 0.116) | A drained pass that ended early counted as intact |
| `v-exports-calibrate-busy-link-too-fast` | Rate factor 0.698 | 0.714 (0.709 to 0.719) | The same tolerance, and keeping only the lower bounds above the median |

The rule is removed, because its errors were optimistic, and the bias that it corrected is pessimistic. A tolerance per pass was not built: the backlog is
the difference of two cumulative sums, so any error of the flows (headers, expiry, rounding, other routes) still grows with the log's length. A sound rule
also needs an estimator for censored volumes.

- **Test:** in the same file, `test_link_that_ran_out_of_data_is_not_slow` and `test_passes_with_a_backlog_give_the_rate_of_a_link_that_drains` are strict
  expected failures. `test_lost_passes_count_on_a_link_that_drains` and the two after it fail with the rule.
