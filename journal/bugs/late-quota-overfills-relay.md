# A late quota sends the whole backlog to one relay (open)

- **Found by:** 300 random plans with small relays, in [one planning rule](../one-planner.md#new-seeds). This was the worst: 38% instead of 76%.
- **Symptom:** One source overloads a slow and a fast relay, without faults. 32 of 150 submissions arrive, and 63 with `routing.planner=none`.
  The slow relay receives 19 MB for quotas of 3.5 MB, and the fast one 3.2 MB for a quota of 9.4 MB.
- **Cause:** `ClassPlan._find_route` takes quotas in order of departure. Once the first is used, the next leads to the slow relay's second
  downlink, at 12,543 s, which is late for the head of the queue. `_allocate_late` takes that for the best loaded route, although the third quota arrives at 8,737 s.
  It offers all 85 bundles that expire before 12,543 s to the unloaded route, through the slow relay, as an excess. That link is idle, and takes them before the fast relay's pass.
- **Attempts,** on this plan only: Skipping a late quota while a later one is timely delivers 56. Disabling `_offer_earliest_route` changes nothing.
- **Test:** `test_late_quota_does_not_divert_the_backlog_from_a_timely_one`, an expected failure.
