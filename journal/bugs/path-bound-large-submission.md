# The path bound missed the overload of one large submission

- **Symptom:** A 40 MB submission had one 30 MB pass before its expiry, and the bound was 40 MB. `report` then did not test capacity as a cause.
- **Cause:** A demand gets one new path in eight rounds, so 100 in all. The bound falls only once every arc of the cut has a price, and this cut has more arcs.
- **Fix:** While the flow is over 1% below its bound, a program of up to 1,000 demands continues up to three times with a path for each demand in every round, within the same work limit.
  The proved load of one random plan fell from 5.46 to 3.77.
- **Wrong guess:** That the price step was too small. Fitting it to the arcs did not suffice, and left a plan with a 10% overload unconverged.
- **Failed attempt:** The same rounds for quotas. A small relay then forwarded 349 bundles instead of over 360.
- **Test:** `test_bound_sees_that_a_large_submission_exceeds_its_pass`.
