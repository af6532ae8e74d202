# `whatif` on a run of 0.5.0 changed the past of a pass that the run had added

- **Cases:** `v-samples-upgraded-run-added-pass-changes-past`, a regression from 0.5.0.
- **Found by:** an independent test of e2cad0ca.
- **Symptom:** A product that the run delivered on time before `--at` was late in every option.
- **Cause:** Replays apply the run's changes again, and added time now gets its link's shortfall in `actual_contacts`.
- **Fix:** `rebuild_scenario` applies them once and compares. Time with other values is recorded in the actual contacts, as the run had it.
- **Failed attempts:** None.
- **Cost:** One more application of the changes, for a run with actual contacts and added passes.
- **Test:** `tests/scenario/test_change_order.py`, `test_run_keeps_the_values_that_its_release_gave_added_time`.
