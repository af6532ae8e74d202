# An expedited block kept a parallel link from sending normal data

- **Found by:** an independent tester of 8b85335, protocol part. Cases:
  `protocol2-expedited-block-idles-parallel-link`.
- **Symptom:** Two equal links delivered three quarters of an expedited and a normal flow. 0.3.0 delivered
  all.
- **Cause:** The fix of [parallel-link-order](parallel-link-order.md) stopped every lower priority, although
  the promise concerns bulk.
- **Fix:** Only bulk waits for an expedited block that a parallel link is radiating.
- **Cost:** None. Bulk still waits, as promised, so the same plan with bulk delivers less than in 0.3.0.
- **Test:** `test_normal_data_uses_the_link_beside_an_expedited_block`.
