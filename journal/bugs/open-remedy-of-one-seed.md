# A cause or remedy of `report` can hold only for the run's seed

- **Cases:** K57.
- **Found by:** the measurements of [causes](../shown-causes.md) and [remedies](../minimal-remedies.md).
- **Symptom:** With two lossy downlinks that end before a repair, more storage at one relay "recovers all". On 20 further seeds it
  misses 8 submissions instead of 14, where a longer pass misses none.
- **Cause:** The search ends at the first change with which the run's seed is on time. A change that moves transmissions meets other losses.
- **Attempt:** The best remedy is now replayed with eight further seeds, and the report states the result. That removes the false
  impression, but not the choice. The attempt to choose by those seeds lacked a criterion: on 73 lossy runs with a miss, 15 got a remedy
  that still missed with further seeds, but each of them did reduce the misses of further seeds, so a test for chance would have kept it.
  Requiring further seeds to be on time would ask for passes whenever the error model has outages. `tune` does that search.
- **Still open:** The choice of the remedy, and all causes, rest on one seed.
- **Cost:** 16 more replays for a run with segment loss, within `--budget`.
- **Test:** `tests/tuner/test_remedy_seeds.py`, with a strict expected failure.
