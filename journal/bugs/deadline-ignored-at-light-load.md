# Deadlines are ignored on a plan that carries twice its load

- **Symptom:** All 5 products with a deadline are late, although nothing expires at `--load 2`. 0.5.0 delivers all on time.
- **Cause:** `_check_arrival` in `solvers/deadline_safety.py` counts a sample as endangered in the last fifth of its lifetime. That includes its wait for a pass, which does not grow with the load.
- **Fix:** A period of endangered samples counts only if one of them arrives in the last fifth of the time from its arrival without load to its expiry.
- **Failed attempt:** That margin for every sample shortened the periods of differential seed 10063, whose deadlines then cost 2.5% of the bytes.
- **Found by:** an independent test, planner part.
- **Tests:** Seed 10063 in `tests/verification/test_differential.py`, and `test_deadline_is_met_if_twice_the_load_fits` in `tests/solvers/test_deadline_suspension.py`.
