# Blocks that awaited a repetition made a small store refuse intact ones

- **Found by:** an independent tester of 8b85335, protocol part. Cases:
  `protocol2-one-way-small-store-delivers-half`.
- **Symptom:** Behind a busy one-way link, a 300 kB destination received half of what it did in 0.3.0.
- **Cause:** Incomplete blocks kept their reservations while the busy link postponed their repetitions. A
  refusal is final on such a link, and each one left fragments that could not complete.
- **Fix:** A new block that leaves less than half of the store free ends the wait of its sender's incomplete
  blocks. In 18 combinations of store, size, load and topology, over five seeds, none delivers less than
  0.3.0.
- **Cost:** A store that is over half full gains little from repetitions.
- **Test:** `test_repetitions_cost_a_small_store_no_deliveries`.
