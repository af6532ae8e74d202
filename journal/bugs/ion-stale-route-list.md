# ION used only the first relay pass beside a slow direct link (open)

- **Found by:** an independent tester of 8b85335, inputs part
  (`inputs2-ion-slow-direct-link-hides-relay-passes`).
- **Symptom:** `tune` exited with 0, and ION delivered 13 of 30.
- **Cause:** ION 4.2.0 caches a route list per destination (`checkRoute` in `libcgr.c`). It derives
  alternatives from each route once, and searches anew only if the list is empty. When the relay
  route expires, the exhausted direct route remains, so no later route is computed.
- **Test:** `tests/tuner/test_ion_limits.py`,
  `test_ion_export_with_a_slow_direct_link_beside_a_relay_fails`, expected to fail.
