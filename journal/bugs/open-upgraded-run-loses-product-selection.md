# Open: a resumed run of 0.5.0 has no product selection

- **Symptom:** An overloaded paced run that 0.5.0 started delivers 1 product after the upgrade. It delivers 9 if one release starts and resumes it.
- **Cause:** `migrate_routing_tables` creates neither `product_selection` nor `overloaded_pairs`.
- **Found by:** an independent test, planner part.
- **Expected failure:** `test_tables_of_an_earlier_release_select_products` in `tests/solvers/test_deadline_suspension.py`.
