# Over a one-way link, the block with a missing fragment never fits its destination

- **Found by:** `python -m verification.fault_simulation --seed 772193 --link-models`, the only failure of 2,650 seeds.
- **Symptom:** 21 of 27 submissions of 1,400 B are still in custody after five days, and each has been resent about 2,500 times.
- **Cause:** The destination has 3,000 B, and holds two fragments of one submission and one of the next. Its 832 B of free storage would
  take the missing fragment. The sender puts that into one block with a fragment that has already arrived, so the receiver cancels the block.
  Without a return contact, the cancellation never arrives, and each custody timeout forms the same block again.
- **Conditions:** The seed has `sabr`, fixed timers, `ltp.max_retries=0` and killed nodes. It passes without the kills, and with default
  settings, as do 60 other loss seeds with those. Nothing in the cause depends on these settings.
- **Status:** Open. A fix could send the fragments of a repeated transfer in separate blocks while no answer can arrive.
- **Test:** `test_missing_fragment_reaches_a_small_store_over_a_one_way_link` in `tests/verification/test_fault_simulation.py`, an expected failure.
