# ION's timers were shorter than the simulated ones

- **Case:** `v-exports-ion-timeout-one-second-shorter`.
- **Found by:** an independent test of 4bfa686d, exports part.
- **Symptom:** Status 0 for an outage of 237 s with 30 retries, and ION delivered 1 of 6.
- **Cause:** ION adds `ownqtime >> 1` twice, so the default of 3 s counted as 2 s: the timeout was 7 s, and the simulated one 8 s. The simulation also
  used the exact light time, where ION has the rounded range, and ignored that ION starts a timer at a whole second.
- **Fix:** The span's queueing latency makes up the lost second. Simulated timers use the rounded ranges, and the first is 1 s shorter. ION 4.2.0 then
  delivered 6 of 6 (one run).
- **Cost:** With an odd `ownqtime`, ION repeats a lost checkpoint 1 s later. An earlier export keeps its shorter timers until `tune` runs again.
- **Test:** `tests/tuner/test_export_delivery.py::test_simulated_timers_are_those_of_the_ion_export`.
