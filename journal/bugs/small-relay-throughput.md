# A 300 kB relay passes 269 bundles instead of 280

- **Found by:** the tests' history (K36). The case was removed in 21bfef5, when it began to fail.
- **Symptom:** The relay holds 28 bundles, and is filled ten times over a 300 s link. Several rounds store 26.
- **Cause:** The sender cannot react within the contact, so the quotas' sizes and start times decide.
  They leave two bundles of the store free, and some blocks arrive before the previous round is released.
- **Failed attempt:** Leaving one or one and a half bundles gives 278, and with one, 274 instead of 279 at 305 kB.
- **Open.** `test_small_relay_forwards_many_times_its_storage_in_one_contact` has the case again, as an
  expected failure.
