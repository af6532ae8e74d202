# The default router loses data on some plans with a proved schedule

- **Found by:** an independent test of 8896c97, replay part. Cases:
  `replay-known-k16-feasible-plans-lose-data` (K16).
- **Symptom:** Small seeds 70159, 70404, 70554 and 70844, and wide seed 70330, of
  `verification.feasible_plans` delivered only under `cgr` or `sabr`.
- **Cause:** No node enforces the reserved storage. Bundles without a reservation fill a small store just before a
  reserved submission needs it: a submission larger than any window, or a [second copy](../reservations.md).
- **Fix:** Partial. After the best round, an unreserved submission may take several windows per hop, if no
  other reservation uses them. Of 7,500 small plans, 8 more deliver everything and one, 70339, no longer does;
  500 wide plans do not change.
- **Failed attempts:**
  - Spanning windows in every round fixed four small plans and broke 10 others of the same 1,000. A reservation does not
    enforce its airtime, so the large submission displaced those that shared its windows.
  - No second copy unless every relay has unreserved space for it: as many plans deliver without faults, but 7 of the
    damaged plans lost data, one of them half.
  - Keeping a relay's share for its own submissions under reservations fixed 70844, and broke wide seed 70034.
  - A relay that declines bundles which would take reserved storage fixed 70339, 70844, 70330 and three more wide seeds. It was
    removed, because it [blocked nearly empty relays](reserved-storage-blocks-relay.md) and lost far more. Declining only bundles of
    lower priority than the reservation fixed 70330, but not the small seeds, and still lost more than it saved.
- **Open:** From seed 70,000, 3 of 1,000 small plans and 9 of 500 wide ones lose data. Small seeds 70339 and 70844, and wide seed 70330,
  are expected failures. Small seed 70114, and wide seeds 70101, 70223, 70239, 70311 and 70332,
  lost data at 8896c97 too, and do under `cgr` and `sabr`. The test has two of them as expected failures. In 70114 a block of one segment is
  lost, and its checkpoint timer of about 30 s ends after the contact, although later blocks were reported. The others were not traced.
  Seed 70223 loses two submissions since ef0a76b, and lost one before.
- **Cost:** Up to three more searches per plan.
- **Test:** `tests/verification/test_spanning_reservations.py`, with five expected failures.
