# The routing models ignored the misses of flows with only static routes

- **Found by:** a tester of 0634659.
- **Symptom:** `tune --target ion` exited with 0, and ION delivered 40 of 43. ION's search delayed
  one flow, which then filled a hop while another flow's bundles expired behind it.
- **Cause:** `count_misses` counted only bundles that a modelled node had routed. The model of
  HDTN's pipeline has the same function, and HDTN delivered 7 of 10 such bundles late.
- **Fix:** A bundle takes the deciding node of any other on a hop that it uses. The export cannot
  correct ION's search, so the plan exits with 3.
- **Cost:** None measured.
- **Tests:** `test_flow_with_static_routes_fails_behind_a_routed_flow`,
  `test_other_flow_fails_behind_the_released_pipeline`.
