# ION booked all later contacts for bundles that it could not send yet (partly open)

- **Found by:** an independent tester of 8b85335, inputs part
  (`inputs2-ion-bundle-exceeds-every-contact`); the open part while fixing that.
- **Symptom:** `tune` exited with 0, and ION never sent a second burst on a pass with rate steps, in
  5 of 11 runs. Its counters showed 62 to 116 forwardings for 10 transmitted bundles.
- **Cause:** If the next bundle exceeds the rate times the contact's remaining whole seconds and may
  not be fragmented, `bpclm` of ION 4.2.0 reforwards it. The route search books a later contact,
  without a refund, and returns it to the same queue. That repeats until the contact ends.
- **Fix:** On a pass of several contacts, `max_bundle_size` is at most 1 s at its lowest rate.
- **Failed attempt:** Discarding the cached routes does not help (3 of 6 runs failed).
- **Cost:** Smaller bundles on plans with rate steps.
- **Open:** Separate passes of one hop have the same loop. With six passes of 15 s at 100 kbit/s, ION
  delivers 2 of 9 files of 60 kB, and 45 of 45 of 12 kB. The bound is not applied to them: the one
  `max_bundle_size` would follow the slowest hop of almost every plan. It also stops at 1 kB, so
  rates below 8 kbit/s keep the loop.
- **Test:** `tests/tuner/test_ion_limits.py`,
  `test_ion_sends_each_bundle_in_one_second_of_a_pass_with_rate_steps`, and
  `test_ion_sends_each_bundle_in_one_second_of_separate_passes`, which is expected to fail.
