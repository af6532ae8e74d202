# The result of `tune` can tolerate less downtime than the start

- **Cases:** `replay-known-k14-tuned-misses-more`.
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
- **Limit:** Replays of some crashes cannot exclude a cost under all others.
- **Cost:** If there are changes, about 30 replays of the result and up to four of the start.
- **Test:** `tests/tuner/test_verdicts.py`, `test_result_misses_no_more_than_the_start_under_any_crash`.
