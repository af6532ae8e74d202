# Trials had passes that the export lacked

- **Cases:** `tuner-export-trials-free-an-antenna`.
- **Found by:** an independent test of aabbd0fe, tuner part.
- **Symptom:** `tune --target` exited with 0, and the export had no contact of the lander.
- **Cause:** The trials removed parallel contacts from the schedule, which gave their antennas to other passes. The export removed them from the usable
  time. The two could also keep different bands.
- **Fix:** `remove_parallel_contacts` reduces the usable time, and leaves the schedule. The restricted scenario, each trial (a remedy recomputes the usable
  time) and the export call it.
- **Cost:** None.
- **Test:** `tests/tuner/test_export_delivery.py::test_removed_parallel_contact_keeps_its_antenna`.
