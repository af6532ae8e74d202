# One neighbor took all of a class's credit

- **Found by:** a run of `crossing` ([storage-rule](../storage-rule.md), "A loan that was never returned"; K24).
- **Symptom:** Of two sources with a backlog for one small relay, the one whose pass followed the
  downlink took all of the freed storage. The other delivered 0 of 200 bundles in four days.
- **Cause:** Credit is per class, and each neighbor was offered all of it.
- **Fix:** Once a request has been unmet for the longest wait between contacts, up to half of the
  class's storage is kept for it. A class that holds nothing may still add one bundle, as the argument
  against deadlock requires. The second source now delivers 147 to 200, and the total is unchanged.
- **Cost:** The kept storage is idle until that neighbor's pass. Expedited classes are not divided.
- **Test:** `test_neighbor_whose_pass_comes_first_does_not_take_all_credit`.
