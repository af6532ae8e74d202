# The router selected passes in which no block could start

- **Found by:** an independent test, limits part.
- **Symptom:** A bundle of 10 B waited for each of 48 passes of 150 B, and was never sent, although a relay route was idle. With passes of
  100 B or 210 B it arrived. It affected 1 or 2 of about 450 random plans with ample capacity.
- **Cause:** `solvers.tables._compute_goodput` charges LTP headers as a share of the rate, which is 2 B for this bundle.
  `protocol/aggregation.py` starts a block only if its first segment fits with `MAX_HEADER_SIZE`, 80 B.
- **Fix:** The searches of `balanced` ask for that volume.
- **Limit:** If such passes are the only route, a bundle within 80 B of their volume still stays at its source.
- **Test:** `test_bundle_does_not_wait_for_passes_without_space_for_its_segment` in `tests/protocol/test_extreme_plans.py`.
