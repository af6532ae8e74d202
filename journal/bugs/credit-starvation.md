# One neighbor took all of a class's credit

- **Found by:** a run of `crossing` ([storage-rule](../storage-rule.md), "A loan that was never returned"; K24).
- **Symptom:** Of two sources with a backlog for one small relay, the one whose pass followed the
  downlink took all of the freed storage. The other delivered 0 of 200 bundles in four days.
- **Cause:** Credit is per class, and each neighbor was offered all of it.
- **Fix:** Once a request has been unmet for the longest wait between contacts, up to 1/8 of the
  class's storage is kept for it. A class that holds nothing may still add one bundle, as the argument
  against deadlock requires.
- **Failed attempts:** Half a day of `crossing` with load 2 and halved stores delivered 81.4% (seed 41)
  and 95.3% (seed 101) at 8896c97. Keeping half gave 68.4% and 91.1%, also 71-74% and 90-94% after longer
  waits; a quarter, 76.5% and 94.5%; an eighth, 79.9% and 96.9%.
- **Cost:** The kept storage is idle until that neighbor's pass. Expedited classes are not divided.
- **Test:** `test_neighbor_whose_pass_comes_first_does_not_take_all_credit`.
