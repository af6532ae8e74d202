# Each check of an export extended the budget

- **Cases:** `tuner-target-checks-ignore-budget`.
- **Found by:** an independent test of aabbd0fe, tuner part.
- **Symptom:** 123 s for a budget of 5 s, without progress.
- **Cause:** Each timing, remedy and replay took 60 s from its own start, also when no verdict was possible.
- **Fix:** All checks end 60 s after the budget. The routing models show their progress, and are skipped without a verdict: the case ends after 11 s.
- **Cost:** Checks that need longer give status 1 and ask for a larger budget.
- **Test:** `tests/tuner/test_export_delivery.py::test_all_checks_end_within_one_extension_of_the_budget`.
