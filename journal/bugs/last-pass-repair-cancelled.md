# A receiver cancelled a session whose repair was in flight

- **Found by:** tracing a lost image in a random lander plan with a light time of 10 minutes.
- **Symptom:** One pass of 30 minutes, a light time of 700 s and 0.1% loss lost a 1 MB bundle in 5 of 10 seeds, although its repair left in time.
- **Cause:** The inactivity timer waits 20 minutes and then for the next possible arrival. If the link had no later contact, it expired at once,
  without the light time of what had already left.
- **Fix:** It then waits until one round trip after the link's last contact.
- **Test:** `tests/protocol/test_last_pass_repairs.py`.
