# Open: link policies split the product selection of one link

- **Symptom:** Four flows with equal policies overload one pass, and 2 products arrive. 0.5.0, or the plan without policies, delivers 9.
- **Cause:** `ClassForwarder` has one selection per policy index, and `PolicyRestrictions.get_index` numbers endpoint pairs. Each selection assumes the whole pass.
- **Found by:** an independent test, planner part.
- **Expected failure:** `test_equal_policies_share_one_product_selection` in `tests/solvers/test_deadline_suspension.py`.
