# A bundle that expired just before the end was not reported

- **Cases:** `history-no-expiry-before-plan-end`.
- **Found by:** an independent test of 8896c97, history part.
- **Symptom:** A fault-free run failed its audit with `delivery.overdue`.
- **Cause:** An expiry report is a transmission, so a new bundle's expiry waits for its admission
  time, which can be after the plan's end or a stop.
- **Fix:** A closing node runs those expiries. It sends no further frame, so the report is delivered
  if it is local, and pending otherwise.
- **Failed attempts:** None. Limiting the timer to the plan's end would not have covered a stop.
- **Cost:** None.
- **Test:** `test_bundles_that_expire_just_before_the_end_of_the_plan_are_reported`.
