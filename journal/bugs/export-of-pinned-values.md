# `--fix` pinned values that ION and HDTN lack

- **Cases:** `tuner-fix-exports-unlimited-sentinel`.
- **Found by:** an independent test of aabbd0fe, tuner part.
- **Symptom:** Status 0 with 2^60 sessions in the files, or a store of 17.6 TB. With `--fix routing`, the trials used a router that neither program has.
- **Cause:** `--fix` filtered the changes that the model and the export need, and nothing checked the result.
- **Fix:** A pinned value that the program cannot have gives status 2 before the search. Pinned unlimited storage stays unlimited in `settings.toml`,
  and gets its derived budget in the export; no trial depends on it.
- **Rejected:** Exporting a derived session limit that the trials did not have: it decides throughput and what an outage loses.
- **Cost:** `--fix` of such keys needs their values in the settings. `tuning.json` has `export_assignments`.
- **Test:** `tests/tuner/test_export_delivery.py`, the three `test_pinned_*`.
