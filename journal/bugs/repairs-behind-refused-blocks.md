# Repairs waited behind blocks that were refused

- **Found by:** the comparison in [resent-checkpoints-fill-store.md](resent-checkpoints-fill-store.md).
- **Symptom:** With 1% loss, two lost passes and a store of 30% of a pass, 255 of 750 bundles arrived. dd7be1a delivers 242, and 0.3.0 514.
- **Cause:** Incomplete blocks reserve the receiver's store. Older bundles that were refused or cancelled have an earlier key than
  the repairs, take the next pass, and are refused because of those reservations.
- **Fix:** When the receiver refuses a block for lack of storage, the earlier open sessions of that priority inherit its key. A repair
  thus never precedes a bundle that is more urgent than a refused one. That plan delivers 488. Over eight seeds its mean is 521, against 276 before
  and 548 with 0.3.0: the older bundles must first be refused once. Of 1,250 plans with lossy passes and small stores, 6 gained
  over 5% of their offered bytes and none lost that much.
- **Failed attempts:**
  - Every repair had the least key of its priority (c360a59). Repairs then took the only pass of a short-lived flow, also with unlimited
    stores: 0 of 50 bundles arrived (`protocol7-repairs-expire-urgent-bundles`, by an independent tester).
  - The least key after a refusal: 7 of 250 plans better and 1 worse, but the plan above delivered 332.
  - Inheritance also from blocks that are cancelled as lost: 10 better and 2 worse, and in another a short-lived flow lost all its 48 bundles.
- **Cost:** Other blocks are refused at a full store than before. In two of the 1,250 plans, a small short-lived flow delivered less (29 against 50, 0 against 8).
- **Test:** `test_repairs_do_not_wait_behind_blocks_that_their_reservations_exclude` in `tests/protocol/test_lost_passes.py`.
