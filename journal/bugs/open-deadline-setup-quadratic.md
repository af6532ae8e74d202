# Open: one deadline makes the set-up quadratic in a node's passes

- **Symptom:** With a backlog that fills half of 32,000 passes, the set-up takes 38 CPU s, and 148 with 64,000. 0.5.0 takes about a second.
- **Cause:** `_find_route` in `solvers/deadline_safety.py` copies all depleted windows of the node for each search. The samples of a backlog have one time, so none is removed.
- **Found by:** an independent test, planner part.
- **Expected failure:** `test_sampled_searches_take_linear_time_in_passes` in `tests/solvers/test_deadline_suspension.py`.
