# An added pass escaped the scenario's faults

- **Found by:** an independent test of aabbd0fe, operations part: `operations-added-pass-escapes-outage`.
- **Symptom:** `passes` requested time at a station that an `outage` of `station<->*` had taken down, and `whatif` called it on time.
- **Cause:** A fault kept only its link indexes and window. The writer dropped each link without a contact in that window, a `start` key dropped
  links without later contacts, and a new link was in no fault. `lost` and `cut_short` did not follow an extended pass.
- **Fix:** A fault keeps its table. New links and added time resolve it again, and the writer writes the table itself if that has the same effect.
  The faults of a run of 0.5.0 have no table, so `link` may now be a list of their links.
- **Cost:** The run's input has each fault's table. Its format version is unchanged.
- **Test:** `test_added_pass_has_the_scripted_faults` and the two after it, in `tests/scenario/test_change_order.py`.
