# Open: different link policies split the product selection of a shared link

- **Symptom:** Flows with different forbidden links overload one pass, and fewer products complete than without the policies, or in 0.5.0.
- **Cause:** `ClassForwarder` has one selection per set of forbidden links. Each assumes the whole pass and ignores the others' load.
- **Rejected on paper:** A single bound, as in 0.5.0, let a backlog on one link hold the products of another.
- **Failed attempt:** Each selection also counts those products of the others that do not fit their other windows
  ([patch](../experiments/shared-link-selection.patch)). The case passes, but other plans lose. Against 25340c81, of 823 differential plans with
  policies or limited storage (seeds below 2,000), 6 deliver more and 4 less. Three of the losses repeat in the plans' variants: seeds 719 (55.4% to 50.9% of the bytes), 896
  (24.4% to 23.2%) and 1391 (25.5% to 22.5%). The best gain that repeats is seed 1327 (50.4% to 56.7%). The losses were not traced.
  - If the others' whole bundles compete too, seed 433 falls from 62.2% to 46.5%: they cannot be held, so they displace a product of 333 MB.
  - Sharing only where neither side's other windows can carry the product cures seed 896, but not 719 or 1391.
- **Found by:** an independent test, planner part.
- **Expected failure:** `test_overlapping_policies_share_one_product_selection` in `tests/solvers/test_deadline_suspension.py`.
