# HDTN kept bundles for a pass that had ended

- **Found by:** running a plan with two relays in HDTN f92cec5c.
- **Symptom:** `tune` exited with 0, and HDTN delivered 22 of 50.
- **Cause:** The rest of the backlog was in the outduct's pipeline when the first relay's pass ended.
  HDTN returns such bundles to storage only after the last LTP retry, 99 s later, when the other
  relay's pass was over. The trials route them again at once.
- **Fix:** `hdtn_pipeline.py` models that wait on the planned contacts, and a miss fails the command.
- **Rejected:** Fewer retries would cancel sessions on lossy links, and a smaller pipeline would idle
  the link. Neither removes the wait.
- **Cost:** Status 3 for such plans.
- **Test:** `tests/tuner/test_hdtn_pipeline.py`.
