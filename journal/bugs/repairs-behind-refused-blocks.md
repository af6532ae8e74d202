# Repairs wait behind blocks that are refused (open)

- **Found by:** the comparison in [resent-checkpoints-fill-store.md](resent-checkpoints-fill-store.md).
- **Symptom:** With 1% loss, two lost passes and a store of 30% of a pass, 255 of 750 bundles arrive. dd7be1a delivers 242, and 0.3.0 514.
- **Cause:** Incomplete blocks reserve the receiver's store. Older bundles that were refused or cancelled have an earlier key than
  the repairs, take the next pass, and are refused because of those reservations.
- **Attempt:** `ExportSession.receive_report` gave a repair the least key of its priority. That plan then delivered 686, and of 500
  random plans 4 were better and none worse. It was not kept: it changes the deadline order on every lossy link, and those plans have no deadlines.
  It needs a comparison on `verification.feasible_plans` and the reference mission.
- **Test:** `test_repairs_do_not_wait_behind_blocks_that_their_reservations_exclude` in `tests/protocol/test_lost_passes.py`, an expected failure.
