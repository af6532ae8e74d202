# One deadline makes the set-up quadratic in a node's passes

- **Symptom:** With a backlog that fills half of 32,000 passes, the set-up takes 38 CPU s, and 148 with 64,000. 0.5.0 takes about a second.
- **Cause:** `_find_route` in `solvers/deadline_safety.py` copies all depleted windows of the node for each search. The samples of a backlog have one time, so none is removed.
- **Fix:** Depleted windows form runs, with path compression. A search that meets one is repeated with one ready time for that link, and starts at the earliest ready time of the node's links.
- **Result:** 0.9 CPU s for 32,000 passes, and 1.7 for 64,000.
- **Later:** [Another, unused link](unused-link-slows-samples.md) kept it quadratic.
- **Failed attempt:** Advancing the start only of the repeated search passed the find's script, but stayed quadratic: 30 CPU s for 64,000 passes.
- **Found by:** an independent test, planner part.
- **Test:** `test_sampled_searches_take_linear_time_in_passes` in `tests/solvers/test_deadline_suspension.py`.
