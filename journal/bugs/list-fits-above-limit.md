# A short list can fit just above its proved limit

Open. `--load` repeats only some rows of a list between whole multiples, so the bytes that cross a link do not grow
monotonically with the load. The limit is [confirmed](../custody-bound.md#the-limit-as-a-value-of---load) at one load, 3% above it.
Of 147 replays of random lists above their limits, one delivered everything: at 7.1, with a limit of 7.03.

Always stating the next whole multiple would be nearer to a proof, but would turn the limit of a million rows from 1.05 into 2.

Test: `tests/solvers/test_proved_limit.py::test_list_does_not_fit_just_above_its_limit[1055]`, an expected failure.
