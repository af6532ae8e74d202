# ION kept bundles in a block for a pass that never came

- **Found by:** running random plans with two relays in ION 4.2.0.
- **Symptom:** `tune` exited with 0, and ION delivered 77 of 80. On another plan, one bundle took 44 s
  against a predicted 25 s.
- **Cause:** ION hands bundles to LTP until a contact's last second, and cannot route them again. The
  trials end a pass 2 s early, and send such a bundle to another neighbor.
- **Fix:** At a node with several next hops, [each pass is closed](ion-reforwarding-loop.md) for 2 s
  plus the largest bundle's airtime. ION observes that only if the hop has a later contact, so the
  script adds one without a range in 2038. ION delivers 80 of 80.
- **Failed attempts:** None. **Cost:** That part of each such pass.
- **Test:** `test_ion_starts_no_block_that_outlasts_its_pass_beside_another_next_hop`.
