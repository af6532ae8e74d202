# Bulk overtook an expedited block whose repetition was refused

- **Found by:** an independent test of aabbd0fe, history part. Case: `history-bulk-overtakes-refused-repetition`.
- **Symptom:** After an outage, a nearly full hop refused three expedited blocks and stored later bulk: `priority.overtaken`.
- **Cause:** One field was both the priority of a transmission's airtime and the priority that its segments state. A repetition takes no
  airtime as expedited, so the receiver took its block for a normal one.
- **Fix:** Data segments state their block's priority, which is a part of `DataFormat`.
- **Test:** `test_hop_that_refuses_the_repetition_of_an_expedited_block_declines_later_bulk` in `tests/protocol/test_overtaking.py`.
