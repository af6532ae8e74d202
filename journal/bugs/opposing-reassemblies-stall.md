# A granted claim stopped the bundles that fitted beside it

- **Found by:** `python -m verification.fault_simulation --distant --seed 642931`.
- **Symptom:** Two 1 MB nodes, 17 minutes apart, delivered 117 of 123 submissions in 50 days: one of 13 kB every four passes,
  although its destination had 435 kB free.
- **Cause:** A grant suspended all of the claimant's credit, and its hop declined all other fragments. Each claim names one
  submission, and the source refilled what that freed, so the opposing submission of 813 kB never fitted and the claims never ended.
- **Fix:** A grant keeps only the claimed size. The sender deducts it from its credit, and the hop admits a fragment whose whole submission fits beside it.
- **Failed attempt:** Changing only the sender. The hop then declined the fragments that took the credit, and the seed needed 42 days.
- **Comparison:** Of 100 generated plans with a large submission against a stream of small ones, four did not drain, and now all do; 31 end over
  1.5 times sooner, and none that much later. Of 400 `--distant` seeds, none changes that much. Of 400 `--congested` seeds, two end that much sooner
  and four later, with an unchanged geometric mean.
- **Cost:** None known. A hop that has space for no more than the claim still takes one submission per claim.
- **Test:** `test_submissions_that_fit_beside_a_granted_claim_do_not_wait_for_their_own`, and the seed in `tests/protocol/test_distant_seeds.py`.
