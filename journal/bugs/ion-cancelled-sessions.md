# Trials forwarded the bundles that ION loses in an outage (K12)

- **Found by:** a run of ION behind `links` (links.md).
- **Symptom:** About 230 bundles never arrived after one lost pass, which `tune` had validated.
- **Cause:** ION forwards the bundles of a cancelled LTP session again only if they have a source,
  and the export's are anonymous.
- **Fix:** Each trial lists the times from which all of ION's retries fall into an outage or a
  receiver's downtime. A submission that is forwarded then counts as undelivered, and the verdict
  names the outage.
- **Rejected:** Counting the trial's own cancellations: its timers probe one session at a time, so
  it cancels far fewer than ION.
- **Replaced by** [a simulation of each session](ion-sessions-in-fades.md), which the confirming run has too (K50).
- **Test:** `tests/tuner/test_target_knowledge.py`,
  `test_ion_loses_the_bundles_of_an_outage_that_outlasts_its_retries` and the two after it.
