# A run of 0.4.0 got other outages in `whatif`, `sweep` and `report`

- **Found by:** an independent test of aabbd0fe, operator part: `t-operator-upgraded-run-redraws-past`.
- **Symptom:** Products that the run had delivered before `--at` had a chance of 0.
- **Cause:** `rebuild_scenario` drew again from the run's seed, but 0.5.0 draws per track and 0.4.0 drew per pass.
- **Fix:** It compares the draw with the run's contacts. If they differ, those become the actual contacts, and the error model serves the future.
  A warning says so, and another says that a run of 0.3.0 has no error model.
- **Cost:** One more draw of the contacts wherever a run with an error model is rebuilt. The seeds of `sweep` on such a run all have its outages.
- **Test:** `test_run_keeps_the_outages_that_its_release_drew` in `tests/scenario/test_change_order.py`.
