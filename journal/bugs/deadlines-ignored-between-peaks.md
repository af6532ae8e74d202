# Two peaks suspend the deadlines of all days between them

- **Symptom:** With nearly full passes on days 0 and 5, the products of days 1 to 4 are late at 46% load. 0.5.0 delivers all on time.
- **Cause:** `find_endangered_expiries` in `solvers/deadline_safety.py` keeps one interval per flow, from the first to the last endangered sample.
- **Fix:** `endangered_expiries` has disjoint periods for each flow, which `DeadlineTable` bisects.
- **Found by:** an independent test, planner part.
- **Test:** `test_deadline_is_met_between_two_peaks` in `tests/solvers/test_deadline_suspension.py`.
