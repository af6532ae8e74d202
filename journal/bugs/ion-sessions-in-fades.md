# Trials survived the fades and light times that exhaust ION's retries

- **Cases:** `tuner-ion-trials-survive-fade`, `tuner-ion-export-ignores-measured-light-time`; K50.
- **Found by:** an independent test of aabbd0fe, tuner part.
- **Symptom:** Status 0, and ION delivered 3 or 6 of 12. The confirming run said that every byte was delivered even where the validation did not.
- **Cause:** Only time that the actual contacts lack counted as cancelling a session, and only in trials. The exported timers had the planned light time.
- **Fix:** [Each block's session is simulated with ION's timers](../ion-sessions.md), for trials, the confirming run and `links`. A measured excess of
  the light time is added to the hop's margin, which becomes the span's queueing latency. The verdict names the outage, the loss or the light time.
- **Cost:** The simulation runs on hops with an outage, a longer delay or a high loss. A run's input has `session_contacts` instead of
  `cancelling_outages`; an earlier confirming run opens, and its field is ignored. `confirmation/summary.json` remains that of lighttime's nodes.
- **Test:** `tests/tuner/test_export_delivery.py`, from `test_trial_loses_the_incomplete_blocks_that_ion_cancels` to
  `test_confirming_run_subtracts_what_ion_loses`.
