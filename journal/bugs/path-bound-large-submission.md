# The path bound can miss the overload of one large submission

Open. A 40 MB submission has one 30 MB pass before its expiry, and a later one after it. The linear program ends its 800 rounds with a bound of 40 MB.
That bound is true, but `report` tests capacity as a cause only if the bound is below the load.

The likely cause is the price step, which is divided by at least the mean demand: here 20 MB, on arcs of under 1 MB.

Test: `tests/solvers/test_proved_limit.py::test_bound_sees_that_a_large_submission_exceeds_its_pass`, an expected failure.
