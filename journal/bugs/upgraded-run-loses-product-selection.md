# A resumed run of 0.5.0 has no product selection

- **Symptom:** An overloaded paced run that 0.5.0 started delivers 1 product after the upgrade. It delivers 9 if one release starts and resumes it.
- **Cause:** `migrate_routing_tables` creates neither `product_selection` nor `overloaded_pairs`.
- **Fix:** The migration adds `product_selection`, whose value 0 now disables the selection. If `overload` is set, every sender and destination of `quotas` is an overloaded pair. All deadlines of such a run stay active, as in 0.5.0.
- **Found by:** an independent test, planner part.
- **Test:** `test_tables_of_an_earlier_release_select_products` in `tests/solvers/test_deadline_suspension.py`.
