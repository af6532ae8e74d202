# A distant transmitter acted on a plan update before it knew it

- **Found by:** a review of the journal (K35).
- **Symptom:** An update gave a station's antenna to another track. A transmitter 10 min away stopped 5 min
  before the update, and so lost no data.
- **Cause:** Transmitters followed the allocation of the whole schedule in force.
- **Fix:** Each transmitter radiates in the usable time of the plan that it knows. Where that, or an actual
  light time, departs from the allocation in force, a second allocation serves first a node's own
  transmissions, then the receptions in force, then early and late signals. The rest is lost. Before, one
  antenna could receive two neighbors at once after a `delay` fault.
- **Failed attempt:** At first only transmitters without `antennas` followed their own plan, since the old
  transmissions of the others could conflict with their new receptions.
- **Cost:** Data sent toward a reallocated antenna, or arriving in another track, is lost and repaired. The
  audit still counts receptions after the planned light time, so that earlier runs keep their verdict.
- **Test:** `tests/scenario/test_antenna_updates.py`. Its random test, which counts actual arrivals, also passed
  on 388 more seeds. The expected failure for a limited transmitter had a wrong plan: the update took no antenna
  from it. The plan that replaced it fails without the fix.
