# ION never sent a bundle that fit a pass but none of its contacts

- **Found by:** an independent tester of 8b85335, inputs part
  (`inputs2-ion-bundle-exceeds-every-contact`, `inputs2-ion-large-destination-number`).
- **Symptom:** `tune` exited with 0, and ION delivered 0 of 2. It also sent nothing to a node number
  above 2^32.
- **Cause:** A trial continues a bundle across adjacent rows, but ION books it on one contact.
- **Fix:** `max_bundle_size` is derived from the exported contacts of such passes, and a larger
  fixed one fails the command. Such destinations are refused.
- **Cost:** Smaller bundles on plans with rate steps. The unused rest of each contact is not
  modelled.
- **Test:** `tests/tuner/test_ion_limits.py`, `test_ion_bundles_fit_the_contacts_of_a_pass`
  and `test_ion_destination_number_has_32_bits`.
- **Related:** This bound alone left ION at 1 of 2 in about half of the runs, because of
  [its reforwarding loop](ion-reforwarding-loop.md).
