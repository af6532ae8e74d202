# ION used only the first relay pass beside a slow direct link

- **Found by:** an independent tester of 8b85335, inputs part
  (`inputs2-ion-slow-direct-link-hides-relay-passes`).
- **Symptom:** `tune` exited with 0, and ION delivered 13 of 30.
- **Cause:** ION 4.2.0 caches a route list per destination (`checkRoute` in `libcgr.c`). It derives
  alternatives from each route once, and searches anew only if the list is empty. When the relay
  route expires, the exhausted direct route remains, so no later route is computed.
- **Fix:** The export has `refresh_routes.sh`. After each contact it adds and deletes a loopback
  range, and a change of the plan makes ION discard the cache. ION then delivers 30 of 30.
- **Cost:** One more process per node, and a new route search after each contact. `ionrc` has no
  scheduled commands, so the plan alone cannot do it.
- **Test:** `tests/tuner/test_ion_limits.py`, `test_ion_routes_are_refreshed_after_each_contact`,
  and `test_slow_direct_link_beside_two_relay_passes_is_accepted` in `test_ion_routes.py`. An earlier
  test required status 3 for this plan, which is wrong now that ION delivers all of it.
  `test_documented_ion_commands_work_under_a_symbolic_link` requires that the script ends with the plan.
