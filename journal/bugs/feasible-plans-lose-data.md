# The default router lost data on some plans with a proved schedule

- **Found by:** an independent test of 8896c97, replay part. Cases:
  `replay-known-k16-feasible-plans-lose-data` (K16).
- **Symptom:** Small seeds 70159, 70404, 70554 and 70844, and wide seed 70330, of
  `verification.feasible_plans` delivered only under `cgr` or `sabr`.
- **Cause:** No node enforced the reserved storage. Bundles without a reservation filled a small store just before a
  reserved submission needed it: a submission larger than any window, or a [second copy](../reservations.md).
- **Fix:** A relay declines bundles in transit without a reservation that would take the storage of reserved submissions
  which have yet to arrive (`custody/reserved_storage.py`). It looks ahead by its longest wait for a contact, so a
  reservation of next week blocks nothing today, and an empty class keeps its floor. Also, after the best round, an unreserved submission may take several
  windows per hop, if no other reservation uses them.

  | Plans from seed 70,000 that deliver everything | 8896c97 | dd7be1a | Now | Plans that deliver less than at dd7be1a |
  |---|---|---|---|---|
  | 1,000 small | 995 | 997 | 999 | 0 |
  | 500 wide | 491 | 491 | 495 | 0 |
  | 600 small and 200 wide, with 9% of passes damaged | | 511 | 512 | 3, by at most 0.6 points; 7 deliver more |

- **Failed attempts:**
  - Spanning windows in every round fixed four small plans and broke 10 others of the same 1,000. A reservation does not
    enforce its airtime, so the large submission displaced those that shared its windows.
  - No second copy unless every relay has unreserved space for it: as many plans deliver without faults, but 7 of the
    damaged plans lost data, one of them half.
  - Keeping a relay's share for its own submissions under reservations fixed 70844, and broke wide seed 70034.
- **Open:** Small seed 70114, and wide seeds 70101, 70223, 70239, 70311 and 70332, still lose data, as they did at 8896c97
  and do under `cgr` and `sabr`. The test has two of them as expected failures. In 70114 a block of one segment is
  lost, and its checkpoint timer of about 30 s ends after the contact, although later blocks were reported. The others were not traced.
- **Cost:** Up to three more searches per plan. On a plan with reservations, clients' bundles and those that a fault has
  diverted can wait for a reserved submission to pass.
- **Test:** `tests/verification/test_spanning_reservations.py` and `tests/protocol/test_reserved_storage.py`.
