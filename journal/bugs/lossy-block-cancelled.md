# A block that lost only its first segment was cancelled instead of repaired

- **Found by:** an independent tester, links part: `links6-lossy-block-cancelled-not-repaired`. A regression of 3da46d4.
- **Symptom:** With 20% loss, blocks of two 8 kB segments and a 1 MB store, 220 to 262 of 800 bundles arrived. 0.3.0 delivered 500.
- **Cause:** Any first batch that was only a checkpoint counted as a lost block
  ([resent-checkpoints-fill-store.md](resent-checkpoints-fill-store.md)), so the receiver discarded the segments that survived.
- **Fix:** A block counts as lost only if the planned loss explains its gap with a probability of at most 0.1%. 495 bundles arrive.
- **Comparison:** Random plans whose delivery differs by over 5% of their bytes.
  - 285 with one lossy link: 13 better and 4 worse than the preceding code, and 6 and 2 against dd7be1a. The two large decreases
    return to about the level of dd7be1a and 0.3.0 (95 of 300 against 227, and 244 against 298). The other two, by one and two
    bundles, were not traced.
  - 300 with lost passes and at most 0.1% loss: none differs from the preceding code.
- **Cost:** After an outage, short blocks on a very lossy link reserve storage until their repair, as in dd7be1a.
  A loss that the plan does not state still causes cancellations.
- **Test:** `test_block_is_repaired_if_the_planned_loss_explains_its_gap` in `tests/protocol/test_lost_passes.py`.
