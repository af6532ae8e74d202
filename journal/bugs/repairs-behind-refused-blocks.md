# Repairs wait behind blocks that are refused (open)

- **Found by:** the comparison in [resent-checkpoints-fill-store.md](resent-checkpoints-fill-store.md).
- **Symptom:** With 1% loss, two lost passes and a store of 30% of a pass, 255 of 750 bundles arrive. dd7be1a delivers 242, and 0.3.0 514.
- **Cause:** Incomplete blocks reserve the receiver's store. Older bundles that were refused or cancelled have an earlier key than
  the repairs, take the next pass, and are refused because of those reservations.
- **Failed attempt:** `ExportSession.receive_report` gave a repair the least key of its priority (c360a59). That plan then
  delivered 686, and of 1,200 random plans 5 gained over 5% and one lost 6%. But repairs then took the only pass of a short-lived
  flow, also with unlimited stores: 0 of 50 bundles arrived (`protocol7-repairs-expire-urgent-bundles`, by an independent tester).
  It was undone. Not tried: the same key only while the receiver refuses blocks for lack of storage.
- **Test:** `test_repairs_do_not_wait_behind_blocks_that_their_reservations_exclude` in `tests/protocol/test_lost_passes.py`, an expected failure.
