# Open: different link policies split the product selection of a shared link

- **Symptom:** Flows with different forbidden links overload one pass, and fewer products complete than without the policies, or in 0.5.0.
- **Cause:** `ClassForwarder` has one selection per set of forbidden links. Each assumes the whole pass and ignores the others' load.
- **Not attempted:** One selection needs a bound for each subset of the links. A single bound, as in 0.5.0, let a backlog on one link hold the products of another.
- **Found by:** an independent test, planner part.
- **Expected failure:** `test_overlapping_policies_share_one_product_selection` in `tests/solvers/test_deadline_suspension.py`.
