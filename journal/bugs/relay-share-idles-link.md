# A backlog waited for a full relay beside an idle link to one with space

- **Found by:** tracing the plans with small relays that deliver less than in 0.3.0.
- **Symptom:** One source overloads relays of 300 kB and 2 MB, without faults. 28 submissions arrive, against 43 in 0.3.0. The larger relay stays half empty.
- **Cause:** An overloaded plan [gets no quotas](overloaded-quotas.md), and late binding books at most half of a relay. The rest of a backlog was
  [offered only to the first](relay-share-strands-backlog.md) relay that the search found, even after that one had reported that it was full.
- **Fix:** If all next hops of a class's plan are full, the backlog is also offered to each other neighbor whose route lacked only relay storage.
- **Comparison:** With a35685f, on 5,657 random plans: 62 deliver over 5 points more, and none over 5 points less. 2,000 `--distant` seeds pass, with the same counts.
- **Cost:** A few plans lose up to 5 points. They were not traced.
- **Second fix:** A plan keeps its quotas, as in 0.3.0, where their flow is accurate: with one source and priority, no planned loss, no expiry, and unconfirmed
  copies in at most half of a store. With both fixes, 64 of 600 fault-free plans are over 5 points better than with a35685f and none is worse. Of 500 with
  outages, 36 are better and 6 worse, by up to 11 points. Other fault-free plans [do get worse](single-source-quotas-deliver-less.md), one by 35% (7.7 points):
  of an independent tester's about 610 plans, some with unplanned loss, 53 differ in delivered bytes, 13 are over 10% worse and 6 over 10% better. Their sum is 1 to 2% lower.
- **Left by both fixes:** In other plans, until the first relay reported that it was full, the others got only half of their storage. Before the second fix, 83 of 1,000
  fault-free plans with one source and two or three small relays were over 5 points below 0.3.0, by up to 39, and 63 above.
- **Failed attempts,** each together with the fix except the first, in plans that differ from a35685f by over 5 points:

  | Change | Plans | Better | Worse |
  |---|---|---|---|
  | Always offer the backlog to every such relay | 600 with loss, outages and late return passes | 10 | 5, by up to 13 |
  | Keep the quotas of a single source, as 0.3.0 did | 400 without faults | 47 | 3, by up to 11 |
  | | 2,000 with loss, outages and late return passes | 35 | 37, by up to 33 |

- **Test:** `test_second_relay_is_filled_if_the_first_is_full`. Its last failing case passes with [one planning rule](../one-planner.md), which gives such plans quotas. The random plans were not replayed.
- **Later:** The offers beyond a share are [deleted](../whole-products.md#ablation). A node books all of a relay that no other node's forecast traffic uses.
