# A trial for ION withheld bundles from a silent neighbor

- **Case:** `v-exports-ion-trial-avoids-silent-neighbor`.
- **Found by:** an independent test of 4bfa686d, exports part.
- **Symptom:** Status 0, and ION delivered 1 of 5. With an outage of the return link only: status 3, and ION delivered 12 of 12.
- **Cause:** After three timeouts, a trial's node formed no more blocks for the neighbor, and routed their bundles elsewhere or let them expire. ION
  keeps sending. The session simulation sees only forwarded blocks.
- **Fix:** In a run with `session_contacts`, `Context.detects_silence` is false, so no neighbor counts as silent. Trials for HDTN have `fixed` timers, which
  never detect silence.
- **Cost:** None for other runs.
- **Test:** `tests/tuner/test_export_delivery.py::test_ion_trial_sends_to_a_silent_neighbor` and the one after it.
