# A target's checks covered one sample, with the longest waits

- **Found by:** an independent tester of a35685f, operator part: `operator13-target-misses-early-arrival`, `operator13-tolerate-ignores-target-storage`,
  `operator13-target-remedy-skips-export-checks` and `operator13-order-check-ends-at-10000-submissions`.
- **Symptom:** `tune --target` exited with 0, or verified a remedy, where ION or HDTN lost data: transit data reached a relay earlier than in the model and
  delayed its own flow; a tolerated loss overfilled a relay; a remedy needed one order of two flows. Ties after a flow's 10,000th submission were not replayed.
- **Cause:** The checks were added after the search, for the scenario itself. The longest wait is no bound for a shared queue.
- **Fix:** The other orders and a replay without waits are variants of any trial. Every required sample and every remedy is replayed in each, and
  their peaks count. A long periodic flow is also compared next to the other flows' times.
- **Failed attempt:** At first the replay without waits knew announced outages and never cancelled a session, so ION still lost data that arrived early in
  an outage (`answers14-ion-early-arrival-in-outage`, by an independent tester of 97fd3c9). It now has the rest of the target's model.
- **Cost:** One to eleven more replays per required sample and remedy; they now run in parallel and are logged. No waits is faster than HDTN's first pass
  can be, so some plans that it would deliver get status 3, as the first find's HDTN control does.
- **Limits:** Waits between the two extremes are not replayed.
- **Test:** `tests/tuner/test_export_variants.py`.
