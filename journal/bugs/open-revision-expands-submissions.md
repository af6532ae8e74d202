# Open: a plan update takes 80 B of memory for each earlier submission

- **Symptom:** A plan with quotas, 60 million small submissions and one update takes 4.8 GB, against 0.38 GB in 0.5.0.
- **Cause:** `_build_stored_flow` in `solvers/planned_past.py` expands the ranges to one row per submission, including those that a full source refused.
- **Found by:** an independent test, core part.
- **Expected failure:** `test_remaining_traffic_takes_no_memory_per_submission` in `tests/solvers/test_planned_past.py`.
