# Open: an unused link keeps the samples of deadlines quadratic in a node's passes

- **Symptom:** With a deadline, a backlog that fills half of a node's passes, and another link that it does not fill, the set-up takes 8 CPU s for 32,000 passes and 30 for 64,000.
- **Cause:** `_find_route` in `solvers/deadline_safety.py` advances a search's start only as far as all links of the node are depleted. The kernel examines each window from there.
- **Found by:** a measurement of [the fix for a single link](deadline-setup-quadratic.md).
- **Expected failure:** `test_sampled_searches_take_linear_time_in_passes[True]` in `tests/solvers/test_deadline_suspension.py`.
