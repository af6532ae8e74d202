# Resent checkpoints filled the next hop's store

- **Found by:** an independent tester of dd7be1a, core part: `core4-resent-checkpoints-fill-store`.
- **Symptom:** After one lost pass toward a store of 30% of a pass, 367 of 600 bundles arrived. 0.3.0 delivered all.
- **Cause:** A checkpoint that arrived without its data reserved the whole block for a round trip. Since
  [lost-pass-probes.md](lost-pass-probes.md), all checkpoints of a lost pass lead the next one. They filled the store,
  the intact blocks behind them were refused, and credit then limited each pass to one store. In 0.3.0, the answer to the
  probe released the same checkpoints later.
- **Fix:** The receiver cancels such a block, with reason 0, if the sender's reservations would exceed 1/16 of the store.
  The sender queues the bundles again, when it would have queued the repair. The sender's probes are unchanged.
  Limits of 0 and 1/4 delivered the same within 0.1%. 1/16 leaves ample stores as they were, and space for several senders.
- **Comparison:** 900 random plans with one or two faulty passes, stores of 0.15 to 3 passes, and 1 s to 20 min of delay.
  A plan counts if its delivery differs by over 5% of its bundles.

  | Against | Mean share delivered | Better | Worse |
  |---|---|---|---|
  | 0.3.0 | 87.4% to 90.5% | 115 | 6 |
  | dd7be1a | 87.0% to 90.5% | 108 | 10 |

  - Against the preceding code, 109 plans are better and 8 worse. Six of those have 1% loss. In the three of them that were
    traced, new blocks are refused while others await repair: see [repairs-behind-refused-blocks.md](repairs-behind-refused-blocks.md).
    In a traced lossless plan (1,374 of 2,400 against 1,715), a relay takes one store per two passes, and a lost return pass
    now delays its credit.
  - One plan is worse without this fix too: 290 of 600 against 370, since 57dd1a2.
- **Cost:** The checkpoint's segment is sent again, and the block's airtime counts as a custody retransmission, not a repair.
  It caused [lossy-block-cancelled.md](lossy-block-cancelled.md) and
  [cancelled-blocks-wait-for-full-relay.md](cancelled-blocks-wait-for-full-relay.md).
- **Test:** `tests/protocol/test_lost_passes.py`.
