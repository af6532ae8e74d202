# The result of `tune` can tolerate less downtime than the start (open)

- **Cases:** `replay-known-k14-tuned-misses-more`.
- **Found by:** an independent test of 8896c97, replay part (K14).
- **Symptom:** `tune` replaced 1 min timers to save airtime. With the destination down for 3 h 20 min,
  the start delivered 12 of 12 submissions and the result 2, and the report named no cost.
- **Cause:** The stresses' crashes last an eighth of the plan. The two settings differ only if the
  node returns during the last pass before an expiry: early timeouts repeat the data at once, while
  `plan` timers first probe.
- **Fix:** A last stage bisects the shortest crash at which the result misses, for the busiest relays
  and destinations, replays the start there, and states the cost. The change is still adopted.
- **Failed attempt:** Adding those crashes to the stresses that reject a change keeps the start in
  this case, and still ends the built-in `timer-storm`. But it also keeps the storm of 1 s timers in
  `test_timer_storm_is_cured_and_the_command_resumes`, which `tune` must end. At its own limit, a
  result can lose to a storm, because the storm's duplicates are already in flight.
- **Open:** The cost is stated, not avoided. Replays of some crashes cannot exclude it for all others.
- **Cost:** If there are changes, about 30 replays of the result and up to four of the start.
- **Test:** `tests/tuner/test_verdicts.py`; `test_result_misses_no_more_than_the_start_under_any_crash`
  is expected to fail.
