# ION booked all later contacts for bundles that it could not send yet

- **Found by:** an independent tester of 8b85335, inputs part
  (`inputs2-ion-bundle-exceeds-every-contact`); separate passes and slow links while fixing that.
- **Symptom:** `tune` exited with 0. ION delivered 2 of 9 files of 60 kB over six passes of 15 s at
  100 kbit/s, and 6 of 10 files of 3 kB at 4 kbit/s.
- **Cause:** If the next bundle exceeds the rate times the contact's remaining whole seconds and may
  not be fragmented, `bpclm` of ION 4.2.0 reforwards it. The route search books a later contact,
  without a refund, and returns it to the head of the same queue. After 20 bookings
  (`MAX_XMIT_COPIES`), the bundle is never routed again.
- **Fix:** `close_contacts.sh` lowers a contact's confidence when the largest bundle no longer fits.
  `bpclm` then waits for the next contact, while LTP finishes its blocks. Trials send nothing in that
  time. ION delivers 9 of 9, 10 of 10, and 2 of 2 on the pass with rate steps, as predicted.
- **Failed attempts:** Discarding the cached routes does not help (3 of 6 runs failed). A bundle
  size of 1 s at the lowest rate does, but it follows the slowest hop, and ends at 1 kB; it was
  removed. Detaching the outduct was rejected from the source: it moves a new bundle to limbo.
- **Cost:** One more process per node. Trials lose up to one bundle's airtime per contact.
- **Test:** `tests/tuner/test_ion_limits.py`,
  `test_ion_starts_no_bundle_that_exceeds_the_rest_of_a_contact`,
  `test_trials_send_nothing_in_the_closed_part_of_a_contact`,
  `test_closure_script_revises_each_contact_at_its_time`.
