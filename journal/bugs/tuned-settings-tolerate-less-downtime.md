# `tune` did not state that its result tolerates less downtime than the start

- **Cases:** `replay-known-k14-tuned-misses-more`.
- **Found by:** an independent test of 8896c97, replay part (K14).
- **Symptom:** `tune` replaced 1 min timers to save airtime. With the destination down for 3 h 20 min,
  the start delivered 12 of 12 submissions and the result 2, and the report named no cost.
- **Cause:** The stresses' crashes last an eighth of the plan. The two settings differ only if the
  node returns during the last pass before an expiry: early timeouts repeat the data at once, while
  `plan` timers first probe.
- **Fix:** A last stage bisects the shortest crash at which the result misses, for the busiest relays
  and destinations, replays the start there, and states the cost. The change is still adopted.
- **Failed attempts:** Rejecting the change there was considered, and not built. At its own limit
  nearly any result loses to a timer storm, so hardly any storm would be ended.
- **Cost:** If there are changes, about 30 replays of the result and up to four of the start.
- **Test:** `tests/tuner/test_verdicts.py`.
