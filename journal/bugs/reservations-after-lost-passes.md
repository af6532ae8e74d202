# Reservations tolerated lost passes worse than quotas

- **Found by:** 300 random plans with small relays, in [one planning rule](../one-planner.md#new-seeds). One fell from 98% to 62%.
- **Symptom:** A source has one pass to a large relay and three to a small one, of which the last two are lost without notice.
  42 of 60 submissions arrive, and all with `routing.planner=quotas`.
- **Cause:** Any paths that fit the planned contacts are reserved, with no preference for leaving the source early. In a variant of this plan, reservations
  sent 28 submissions to the large relay, which could store twice that, and left 18 for the lost passes. Quotas sent 39 and left 3.
  Late binding takes over after the loss, but no pass remains.
- **Fix:** The large relay was avoided because a path preferred a half-empty store to any gain in arrival time. That preference, whose gain was
  [unproven](../reservations.md#switch-off-table), is deleted. Of 500 small and 200 wide feasible plans, the same two fail with and without it.
- **Open:** The earliest arrival need not leave the source earliest. The 300 random plans were not replayed.
- **Test:** `test_default_planner_tolerates_lost_passes_as_well_as_quotas`.
