# A hop that accepted bundles in every round trip was treated as deadlocked

- **Cases:** `replay-claim-suspends-credit`.
- **Found by:** an independent test of 8896c97, replay part.
- **Symptom:** With 10 minutes of light time and passes two hours apart, 26 of 210 small bundles
  arrived in a week.
- **Cause:** A hop was overdue after a constant 15 minutes, and a neighbor's distance counted even
  while it accepted bundles. The distances rose to the deadlock limit, and the granted claim
  suspended the credit. The congested fault scenarios had at most 20 s of delay.
- **Fix:** A hop is overdue only after a planned round trip without an acceptance, and has distance 0
  until then. `fault_simulation --distant` draws such plans, and `verification/progress.py` checks
  their ledgers for stalls.
- **Cost:** On a long link, a true deadlock is detected up to one round trip later.
- **Test:** `test_hop_that_accepts_bundles_in_every_round_trip_is_not_claimed`.
