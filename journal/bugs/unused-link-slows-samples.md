# An unused link kept the samples of deadlines quadratic in a node's passes

- **Found by:** a measurement of [the fix for a single link](deadline-setup-quadratic.md).
- **Symptom:** With a deadline, a backlog that fills half of a node's passes, and another link, the set-up took 30 CPU s for 64,000 passes.
- **Cause:** `_find_route` in `solvers/deadline_safety.py` advanced a search's start only as far as all links of the node were depleted.
- **Fix:** A link that is not depleted counts from its next window, and not at all if it has none or leads to a dead end. [Figures](../linear-costs.md).
- **Remains:** Read, not measured: an open link to a relay whose routes are all too late still holds the start back.
- **Test:** `test_sampled_searches_take_linear_time_in_passes` in `tests/solvers/test_deadline_suspension.py`.
