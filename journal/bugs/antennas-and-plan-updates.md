# A distant transmitter acted on a plan update before it knew it

- **Found by:** a review of the journal (K35).
- **Symptom:** An update gave a station's antenna to another track. A transmitter 10 min away stopped 5 min
  before the update, and so lost no data.
- **Cause:** Transmitters followed the allocation of the whole schedule in force.
- **Fix:** Partial. A transmitter without an antenna limit radiates in the usable time of the plan that it
  knows, and only the time in force carries data. **Still open:** a transmitter with `antennas` of its own,
  whose old transmissions would conflict with its receptions under the new allocation; and antennas follow the
  planned light time when a fault changes it. Both need an allocation that advances with plan time, separately
  for what each node believes and for what happens.
- **Cost:** Data that such a transmitter sends toward a reallocated antenna is lost and repaired.
- **Test:** `tests/scenario/test_antenna_updates.py`, with expected failures for both open parts.
