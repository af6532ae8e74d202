# A short periodic flow can fit above its proved limit

Open. `--load` changes a periodic flow's interval, so a higher load can move a submission past the pass that decides the limit.
The stated load is [proved](../custody-bound.md#nested-lists) not to fit, but higher ones are not. Of about 200 random plans with periodic flows of 2 to 25
submissions, one delivered everything above its limit: at 1.05 times 1.51, with a flow of 8.

Scaling such a flow like a list would prove the limit, but would submit its copies at the same times. Subtracting one submission
per flow and interval from each cut would too, as the custody bound does.

Test: `tests/solvers/test_proved_limit.py::test_short_periodic_flows_do_not_fit_just_above_their_limit[326-1]`, an expected failure.
