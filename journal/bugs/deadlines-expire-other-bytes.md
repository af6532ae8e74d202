# Deadlines made bytes of a feasible plan expire

- **Found by:** an independent test of aabbd0fe, protocol part: `protocol-deadline-bypasses-quotas` and `protocol-deadline-expires-other-flow`. Regressions from 0.4.0.
- **Symptom:** Two rovers sent nearly all files to the only timely relay, where 43% expired. One flow's deadline took a pass that another needed, and 42% of that one expired.
- **Causes:** A class with deadlines searched all capacity instead of what the quotas leave spare. And it preceded any bundle that had a later route, although
  that route had the volume for only some of them.
- **Fix:** Such a class keeps to quotas and spare capacity, like any other. A flow's deadlines are suspended while a sampled forwarding of the forecast shows
  traffic that they could displace (`solvers/deadline_safety.py`).
- **Same mistake,** found by the differential test:
  - An incomplete schedule in order of due time left out more submissions than one by expiry (seed 348). It is now searched again without deadlines.
  - A deadline replaced a block's expiry, and so withheld the copy that protects a lossy link's last pass (seed 456: 6 of 8 products instead of 8).
  - A first version kept the deadlines of an endangered flow's earlier bundles, which cost it 10 of 49 products (seed 10900).
  - Without quotas, a deadline diverted normal bundles to a relay whose own bulk needed the pass (seed 11916). Bulk now counts if a flow has several paths.
- **Failed attempts and cost:** More submissions are late on nearly full plans: [delivery before deadlines](../delivery-before-deadlines.md#deadlines).
- **Test:** `tests/protocol/test_delivery_precedence.py`, and `test_deadlines_lose_no_bytes` in `tests/verification/test_differential.py`.
