# An export had another bundle size than its trials

- **Found by:** an independent tester of 4ee862d, answers part: `answers8-export-bundle-size-differs-from-trials`.
- **Symptom:** With a link policy or `transit = false` that excludes a relay, `tune --target ion` exited with 0 and exported bundles of 1 MB. The trials
  had sent 15 kB bundles through that relay. ION delivered after 138 s, with a deadline of 120 s.
- **Cause:** `ExportModel` split the traffic for the routes of the stated plan, and the trials for those of the restricted one, which the export configures.
- **Fix:** The export takes its bundles from the restricted plan. ION's closures and memory sizes and HDTN's pipelines and stores follow from them.
  ION now delivers that plan on time.
- **Cost:** None.
- **Test:** `test_bundles_fit_the_passes_of_a_relay_whose_restriction_is_not_exported` in `tests/tuner/test_export_assumptions.py`.
