# The default router loses data on some plans with a proved schedule

- **Found by:** an independent test of 8896c97, replay part. Cases:
  `replay-known-k16-feasible-plans-lose-data` (K16).
- **Symptom:** Small seeds 70159, 70404, 70554 and 70844, and wide seed 70330, of
  `verification.feasible_plans` delivered only under `cgr` or `sabr`.
- **Cause:** In the small plans, a submission larger than any window got no reservation. It bound late, and
  filled a small store that the others needed. The wide plan has a [second copy](../reservations.md) that
  displaces a submission.
- **Fix:** Partial. After the best round, an unreserved submission may take several windows per hop, if no
  other reservation uses them. Of 7,500 small plans, 8 more deliver everything and one, 70339, no longer does;
  500 wide plans do not change. **Still open:** small 70339 and 70844, and wide 70330.
- **Failed attempts:** Spanning windows in every round fixed all four small plans and broke 10 others of the
  same 1,000; only after the best round, it broke 5. A reservation does not enforce its airtime, so the large
  submission displaced those that shared its windows.
- **Cost:** Up to three more searches per plan.
- **Test:** `tests/verification/test_spanning_reservations.py`, with three expected failures.
