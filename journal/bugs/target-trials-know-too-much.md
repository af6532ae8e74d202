# Trials for ION and HDTN knew more than the export

- **Found by:** an independent test of 8896c97, connectors part
  (`connectors-hdtn-trials-route-on-another-plan`, `connectors-ion-trials-know-unexported-faults`).
- **Symptom:** Status 0, while HDTN delivered 3 of 15 and ION 8 of 40.
- **Cause:** The programs' waits were cut out of the plan, so the trial's router avoided short
  passes. Its transmitters also knew announced outages and actual rates.
- **Fix:** `build_target_config` routes on the whole passes, and applies the waits to the radio.
  Every outage is silent. A link that is slower than its plan loses the excess, and fails the
  command if it is used, since the delay of its queue is not modelled.
- **Rejected:** Also requiring a replay without waits to pass. Both can pass while the real case,
  routes on whole passes with waits, loses data.
- **Cost:** Some scenarios that a program survives now exit with 3, such as light traffic on a slow
  link.
- **Test:** `tests/tuner/test_target_knowledge.py`,
  `test_hdtn_routes_on_passes_that_its_waits_make_too_short`,
  `test_link_that_is_slower_than_its_plan_fails`.
