# The default router loses data on some plans with a proved schedule

- **Found by:** an independent test of 8896c97, replay part. Cases:
  `replay-known-k16-feasible-plans-lose-data` (K16).
- **Symptom:** Small seeds 70159, 70404, 70554 and 70844, and wide seed 70330, of
  `verification.feasible_plans` delivered only under `cgr` or `sabr`.
- **Cause:** Bundles without a reservation take the storage or airtime of a reserved submission, which no node enforces. They are a
  submission that is larger than any window (the four small seeds), or a [second copy](../reservations.md) (70330).
- **Fix of the first kind:** After the best round, an unreserved submission may take several windows per hop. Of 7,500 small plans,
  8 more deliver everything and one, 70339, no longer does; 500 wide plans do not change.
  It may also share those windows with reservations of at least its priority, because its order on the link is that of its last window,
  so it takes only the airtime that they leave. That fixed 70844. Of 5,508 new plans with short passes, 7 more deliver everything and none fewer;
  with 9% of their passes damaged, 20 deliver more, and one a submission fewer. Of the 2,717 plans of the standard comparison, only 70844
  delivers more, and only the damaged small seed 70464 less, by 0.8%. The losses with damage were not traced.
- **Fix of the second kind:** Partial. In 70330, a copy of 7.3 MB took a route whose passes carry 1.8 MB. The plan booked what fitted, and offered the rest as excess, which filled a relay.
  Now a bulk or normal copy that is sent without evidence of loss takes no excess while its [remainder](second-copy-remainder-withheld.md) exceeds a pass of the route. Its booked part still leaves, and can replace part of a pass.
  The first version compared the whole submission. Against a35685f, on new seeds, no audit failed:

  | Plans | Better | Worse |
  |---|---|---|
  | 3,363 wide | 4, one by 18% of its bytes | 0 |
  | The same with 9% of passes damaged | 6 | 1 |
  | 2,000 small, each also damaged, and 1,596 with short or lost passes and small relays | 0 | 0 |

  Two of the gains with damage and one without are among the first 1,600 wide plans, which chose the rule. The loss is one submission of 411380: in the airtime that one copy
  no longer takes, the next leaves whole on a long route, where part of it used to wait for the next direct pass.
- **Failed attempts:**
  - No excess for any resent bundle: of those damaged wide plans, 15 were better and 29 worse. No excess for any copy without evidence of loss: 7 and 6.
    A route's projection is pessimistic about small relays, so an excess that fits its passes often arrives.
  - Spanning windows in every round fixed four small plans and broke 10 others of the same 1,000. A reservation does not
    enforce its airtime, so the large submission displaced those that shared its windows.
  - No second copy unless every relay has unreserved space for it: as many plans deliver without faults, but 7 of the
    damaged plans lost data, one of them half.
  - Keeping a relay's share for its own submissions under reservations fixed 70844, and broke wide seed 70034.
  - A relay that declines bundles which would take reserved storage fixed 70339, 70844, 70330 and three more wide seeds. It was
    removed, because it [blocked nearly empty relays](reserved-storage-blocks-relay.md) and lost far more. Declining only bundles of
    lower priority than the reservation fixed 70330, but not the small seeds, and still lost more than it saved.
  - Reserving paths on which no second copy would be sent, by trying later windows and by predicting the sender's decision: 1 of 500 new wide
    plans better and 2 worse, and 10 and 20 of 300 damaged ones. It fixed no known seed.
  - No second copy, before any evidence of loss, if the planner finds that it cannot arrive whole. Each variant fixed 70330, but
    on new seeds it loses data with damaged passes about as often as it saves data without, or more often. The first
    row gains most, and lost an expedited submission. A copy can take several paths, and part of it can replace part of a pass.

    | The copy is withheld if | New wide plans | Better without faults | Better, worse with 9% of passes damaged |
    |---|---|---|---|
    | No path fits beside the reservations | 500, and 300 damaged | 4 | 1, 2 |
    | No path fits on idle contacts and stores | 1,031 | 2 | 2, 5 |
    | No path has the airtime for half of it | 1,772 | 1 | 1, 6 |
    | It exceeds the maximum flow of the timely contacts | 849 | 0 | 0, 3 |
- **Open:** From seed 70,000, 2 of 1,000 small plans and 8 of 500 wide ones lose data. Of the seeds below, `sabr` delivers 70339, and `cgr` none.

  | Seeds | Traced cause |
  |---|---|
  | Small 70339 | A contact ends before its reports can return, and the second copy fills a small store. |
  | Wide 70223, 70332, 70311 | Second copies take reserved airtime. These deliver without them. |
  | Wide 70239 | The link stays idle in a reserved contact, behind expedited bundles. Why those wait was not traced. |
  | Wide 70101 | Not traced to its end. Part of a 12 MB submission leaves its path, and misses its last contact. |
  | Small 70114 | A block of one segment is lost, and its checkpoint timer of about 30 s ends after the contact, although later blocks were reported. |

  A sender cannot tell a late report from a lost pass, so any rule for second copies loses data in one of those cases.
- **Cost:** Up to three more searches per plan. While a copy waits beside an open link, its class is planned every 10 s, and bundles behind it with the same expiry get no excess either.
- **Test:** `tests/verification/test_spanning_reservations.py`, with three expected failures.
