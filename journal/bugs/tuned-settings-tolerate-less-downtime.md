# The result of `tune` can tolerate less downtime than the start

- **Cases:** `replay-known-k14-tuned-misses-more`, K59.
- **Found by:** an independent test of 8896c97, replay part (K14).
- **Symptom:** `tune` replaced 1 min timers to save airtime. With the destination down for 3 h 20 min,
  the start delivered 12 of 12 submissions and the result 2, and the report named no cost.
- **Cause:** The stresses' crashes last an eighth of the plan. The two settings differ only if the
  node returns during the last pass before an expiry: early timeouts repeat the data at once, while
  `plan` timers first probe.
- **Fix:** The search bisects the shortest crash at which its result misses, for the busiest relays
  and destinations. If the start misses nothing there, the changes that cure no miss are not adopted.
  If both miss there, the changes stay and a last stage states any cost.
- **Failed attempts:** Only stating the cost left the user with the worse settings. Rejecting a change
  for any cost under those crashes also keeps the storm of 1 s timers in
  `test_timer_storm_is_cured_and_the_command_resumes`, which `tune` must end. There both settings are past
  their limit: the storm misses 5 submissions and the result 7, but under the relay's crash 10 and 1.
  In this case the start misses 0 and the result 5. Fixed timers from the light time miss 1, so they are no way out.
- **Later crashes (K59):** The bisected crashes all began at time 0. On 16 random two-node plans with early timers, a grid of about
  120 crashes found 3 results that missed where the start did not; all three had late traffic. The last stage now also starts crashes after a third,
  two thirds and all of the traffic's period, and states their cost. Rejecting changes for them too left no such result on those 3 plans or on 15 new
  ones, but kept the storm of `test_timer_storm_is_cured_and_the_command_resumes`, so it was undone.
- **Limit:** Replays of some crashes cannot exclude a cost under all others: a crash has a node, a start and a duration, and misses are not
  monotonic in them.
- **Cost:** If there are changes, about 150 replays of the result and up to 20 of the start.
- **Test:** `tests/tuner/test_verdicts.py`, `test_result_misses_no_more_than_the_start_under_any_crash`; `tests/tuner/test_later_crashes.py`.
