# Nodes send fragments of products that cannot complete

- **Found by:** overloaded relay plans, in [one planning rule](../one-planner.md#new-seeds). In the two worst of 36, such fragments took 10 and 11 points of the bound.
- **Symptom:** The only pass carries 1 MB. Of products of 1.5 MB and 0.8 MB with one priority and nearly equal lifetimes, neither arrives if the larger expires first. Of 0.6, 0.6 and 0.3 MB, only
  the first does. With another order of expiry, 0.8 and 0.9 MB arrive. `cgr` delivers the same.
- **Cause:** A queue is in order of expiry, and each fragment has a timely route by itself. No node asks whether the rest of its submission has one. The
  quotas' program also treats a product as divisible.
  With lifetimes 1.5 or 2 times apart, `balanced` can also deliver neither if the smaller expires first, which was not traced.
- **Fix:** [Whole products](../whole-products.md).
- **Test:** `tests/protocol/test_incomplete_products.py`.
