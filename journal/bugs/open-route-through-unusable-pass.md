# Open: the router selects passes in which no block can start

- **Found by:** an independent test, limits part.
- **Symptom:** A bundle of 10 B waits for each of 48 passes of 150 B, and is never sent, although a relay route is idle. With passes of
  100 B or 210 B it arrives. It affected 1 or 2 of about 450 random plans with ample capacity.
- **Cause:** `solvers.tables._compute_goodput` charges LTP headers as a share of the rate, which is 2 B for this bundle.
  `protocol/aggregation.py` starts a block only if its first segment fits with `MAX_HEADER_SIZE`, 80 B.
- **Expected failure:** `test_bundle_does_not_wait_for_passes_without_space_for_its_segment` in `tests/protocol/test_extreme_plans.py`.
