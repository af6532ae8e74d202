# The replays of advice lacked the faults, and kept the old fragment limits

- **Cases:** `answers-advice-adds-passes-inside-outage`, `answers-advice-replay-differs-from-run`.
- **Found by:** an independent test of 8896c97, answers part.
- **Symptom:** Passes inside a scripted outage "recovered all", and so did a larger store with which
  `run` lost 400 kB.
- **Cause:** The scenario was rebuilt from the resolved run, which had the effect of its faults on
  its passes only, and the fragment limits of its own stores.
- **Fix:** A run's input records its faults, recorded contacts and error model, and the limits are
  reset. Added time has the actual values of its template. Requests that overlap an earlier one are
  dropped, and no direction is more than doubled.
- **Failed attempts:** None.
- **Cost:** Runs of earlier releases get no tested advice on passes. `input/` has a second copy of
  recorded actual contacts and, with `start`, of the planned ones.
- **Test:** `tests/tuner/test_stated_results.py`.
