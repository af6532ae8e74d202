# A relay kept storage in a conjunction for submissions that follow it

- **Found by:** the margins in [the custody bound](../custody-bound.md#results). In `campaign` at a load of 1.4, the orbiters withhold credit at 57% to 74% of their stores.
- **Symptom:** A relay of 4 MB with a flow of its own has no downlink for ten hours, and needs 3.3 MB for them. It stops at 3.0 MB, and the rover refuses 105 of 2,160
  submissions. If the relay's flow ends with the conjunction, all arrive.
- **Cause:** `StorageDivision._estimate_needs` gives the node's own flows a firm share for `TrafficForecast.get_period`, the longest gap between contacts in the whole
  plan, counted from now. Just before the downlink resumes, the relay thus still keeps storage for a whole conjunction of submissions.
  The share should end with the next contacts. `campaign` itself was not traced.
- **Fix:** The share ends a round trip after the second next pass begins, if that is sooner. The first may be too short for the backlog.
- **Test:** `test_submissions_after_a_conjunction_take_no_storage_during_it`.
