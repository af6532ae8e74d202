# A loss-free parallel link disabled the repetitions of a lossy one-way link

- **Found by:** an independent tester of 935ed11, protocol part. Case: `protocol3-one-way-parallel-link-skips-repetitions`.
- **Symptom:** None of 30 bundles arrived over a one-way link with 5% loss beside a slow loss-free one.
  0.3.0 delivers 20.
- **Cause:** The repetition count came from the loss rate of the hop's contact, not of the links that carried
  the block. Link selection also assumes a repair after one round trip, although no report can return.
- **Fix:** The sender, and the receiver that keeps the incomplete block, use the highest loss rate of the open
  contacts. Link selection is unchanged.
- **Cost:** A block that only the loss-free link carried is repeated too, in idle airtime.
  Of 2,000 generated scenarios, about 23 deliver more and 2 deliver less (at worst 5.2 MB instead of 7 MB, of 16 MB
  offered). The cause of those two was not examined.
- **Later:** [Only the links that carried a block count](one-way-repetition-scheduling.md).
- **Test:** `test_block_on_a_lossy_link_is_repeated_beside_a_loss_free_link` in `tests/protocol/test_one_way_links.py`.
