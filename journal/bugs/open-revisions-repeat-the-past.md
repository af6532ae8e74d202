# Open: a revision that needs a planner follows the traffic through all earlier revisions

- **Found by:** a measurement of [the fix for loading changes](changes-load-quadratically.md).
- **Symptom:** A Halcyon week with 100 cancellations runs in 6.6 CPU s. With 1,000, it had not finished after four minutes on a shared core. With 450, five
  revisions needed a planner, and locating their past took 28 of 79 s under a profiler.
- **Cause:** `_locate_ranges` in `solvers/planned_past.py` tries each waiting range once in every earlier revision, for each revision that it plans.
- **Attempt:** None. The ranges are cut from all submissions before the new revision, so those of the previous revision cannot be continued without other
  tables and digests.
- **Expected failure:** `test_planning_of_revisions_takes_hops_linear_in_their_number` in `tests/solvers/test_open_scaling_bugs.py`.
