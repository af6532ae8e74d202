# Open: replays of a run of 0.4.0 draw other outages than it had

- **Found by:** an independent test, operator part.
- **Symptom:** `whatif RUN --at` gave 10 of 20 past products the opposite of their outcome, and `report` advised a change that "recovers
  all 70 kB" of a run that lost 100 kB. `sweep RUN` differs too. None warns.
- **Cause:** `rebuild_scenario` returns the error model and the seed. Since 0.5.0 both directions of a track fail together, so the draws
  differ if the directions start at different times.
- **Possible fix:** Keep the recorded contacts of an earlier release's input as the scenario's own sample.
- **Expected failure:** `test_scenario_of_an_earlier_release_run_has_its_outages` in `tests/cluster/test_operator_workflows.py`.
