# A late quota sends the whole backlog to one relay

- **Found by:** 300 random plans with small relays, in [one planning rule](../one-planner.md#new-seeds). This was the worst: 38% instead of 76%.
- **Symptom:** One source overloads a slow and a fast relay, without faults. 32 of 150 submissions arrive, and 63 with `routing.planner=none`.
  The slow relay receives 19 MB for quotas of 3.5 MB, and the fast one 3.2 MB for a quota of 9.4 MB.
- **Cause:** `ClassPlan._find_route` takes quotas in order of departure. Once the first is used, the next leads to the slow relay's second
  downlink, at 12,543 s, which is late for the head of the queue. `_allocate_late` takes that for the best loaded route, although the third quota arrives at 8,737 s.
  It offers all 85 bundles that expire before 12,543 s to the unloaded route, through the slow relay, as an excess. That link is idle, and takes them before the fast relay's pass.
- **Fix:** A class's first route is the first quota that is timely for its head. The late ones before it remain for bundles that expire later. 62 of 150 arrive.
- **Failed attempts:** Discarding the late quotas delivers 56, and 71.06% on the 300 plans. Disabling `_offer_earliest_route` changes nothing.
  Preferring a timely quota for every route of a class gave the same 62 and 71.15%, so the narrower change was kept.
- **Cost:** None beyond noise. One relay plan loses 1.6 points and one gains 7.9; the other ten move by 0.6 or less.
- **Test:** `test_late_quota_does_not_divert_the_backlog_from_a_timely_one`.

| Plans: mean share | Before | After |
|---|---|---|
| The worst plan with small relays | 38% | 86% |
| All 300 | 70.97% | 71.15% |
| 300 new seeds of that kind | 71.95% | 71.94% |
| Relay seeds 1000 to 1005: without outages; with them | 91.21%; 84.66% | 91.01%; 86.09% |
| The plans of `compare_routing.py`, seeds 3000 to 3023 | 97.42% | 97.42% |
| Rovers that overload a slow orbiter; two opposing flows | 100%; 67.83% | 100%; 67.83% |
