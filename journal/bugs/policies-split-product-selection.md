# Link policies split the product selection of one link

- **Symptom:** Four flows with equal policies overload one pass, and 2 products arrive. 0.5.0, or the plan without policies, delivers 9.
- **Cause:** `ClassForwarder` has one selection per policy index, and `PolicyRestrictions.get_index` numbers endpoint pairs. Each selection assumes the whole pass.
- **Fix:** For the selection, `get_restriction_index` numbers the sets of forbidden links, and the empty set is 0. Different sets that share a link are [still open](open-overlapping-policies-split-product-selection.md).
- **Failed attempt:** With that index for the routing classes too, differential seed 28 delivered 183 MB instead of 197, and without selection 167 instead of 213. With the fix it delivers 211 MB.
- **Cost:** Seed 10063 delivers 1.5% less with the joint selection; not traced.
- **Found by:** an independent test, planner part.
- **Test:** `test_equal_policies_share_one_product_selection` in `tests/solvers/test_deadline_suspension.py`.
