# Repairs wait behind blocks that are refused

- **Found by:** the comparison in [resent-checkpoints-fill-store.md](resent-checkpoints-fill-store.md).
- **Symptom:** With 1% loss, two lost passes and a store of 30% of a pass, 255 of 750 bundles arrive. dd7be1a delivers 242, and 0.3.0 514.
- **Cause:** Incomplete blocks reserve the receiver's store. Older bundles that were refused or cancelled have an earlier key than
  the repairs, take the next pass, and are refused because of those reservations.
- **Fix:** `ExportSession.receive_report` gives a repair the least key of its priority. That plan then delivers 686.
- **Cost:** A repair can delay a bundle with an earlier deadline. Of 1,200 random plans with lifetimes, 5 deliver over 5% more,
  and one 6% less. The 1,500 feasible plans and Halcyon at 22 minutes are complete as before. 13 overloaded plans gain one
  point on average; four of them and 7 of 60 congested plans lose under one.
- **Test:** `test_repairs_do_not_wait_behind_blocks_that_their_reservations_exclude` in `tests/protocol/test_lost_passes.py`.
