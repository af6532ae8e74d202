# The stated confidence omitted samples that overfill a store

- **Cases:** `tuner-export-confidence-omits-overflows`.
- **Found by:** an independent test of aabbd0fe, tuner part.
- **Symptom:** "100 of 100 unseen samples", with two samples above a budget.
- **Cause:** Storage had a tolerance of its own, a quantile of the peaks, which the validation never saw.
- **Fix:** `Validation.failed_samples` includes overflows, for results and remedies, and the quantile is deleted. A derived budget follows the highest peak.
- **Cost:** Derived budgets can be larger. A validation in `tuning.json` has `budgets`.
- **Test:** `tests/tuner/test_export_delivery.py::test_sample_that_overfills_a_store_counts_as_failed`.
