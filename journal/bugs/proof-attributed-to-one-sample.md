# `tune` attributed an impossible plan to one sample's random outages

- **Found by:** an independent test of 4142f118, on a Mars relay plan with lifetimes of 16 to 30 h.
- **Symptom:** `tune` said "Proved impossible: for one sample only, whose outages were drawn at random", while `check`
  proved that 4.55 MB cannot arrive even as planned.
- **Cause:** Only the flow bound was solved for the plan without outages. The path bound, which counts each expiry, was
  solved for the failing sample alone.
- **Fix:** After a proof for a random sample, the same bounds are solved without outages, and that proof is stated if it holds.
  Remedies still follow the sample's bottleneck.
- **Test:** `tests/tuner/test_session.py`, `test_proof_that_needs_each_expiry_is_not_attributed_to_random_outages`.
