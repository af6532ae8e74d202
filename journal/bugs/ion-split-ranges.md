# ION stopped routing over a contact with several ranges

- **Found by:** an independent test of 8896c97, connectors part
  (`connectors-ion-split-ranges-end-routing`).
- **Symptom:** 7 of 60 arrived if the uplink started 10 s after the downlink.
- **Cause:** Ranges were split at the opposite direction's times, but ION needs the range of the
  contact's start.
- **Fix:** Overlapping contacts of a pair share one range per direction, and are split only where a
  delay changes. ION 4.2.0 delivers 60 of 60, as predicted.
- **Rejected:** Splitting at every bound of either direction: each row multiplies ION's route
  search.
- **Cost:** The round-trip test now expects such a split.
- **Test:** `tests/scenario/test_formats.py`,
  `test_each_written_ion_contact_lies_in_one_range_with_its_delay`.
