# `tune --duration --target` exported a lifetime below a later deadline

- **Cases:** `v-answers-duration-export-lifetime-below-deadline`.
- **Found by:** an independent test of the fix of [the hidden deadlines](duration-hides-deadlines.md).
- **Symptom:** `flows.csv` had 4 h for a flow with a later deadline of 12 h, and no exported file named the duration.
- **Cause:** The exporters got the flows that `--duration` had left.
- **Fix:** They get all traffic, with the priorities that the trials had. `duration.txt` states the scope of the trials.
- **Failed attempts:** None.
- **Cost:** Bundle and memory sizes of the export can differ from those for the replayed part alone.
- **Test:** `tests/tuner/test_duration.py`, `test_export_has_the_lifetimes_of_later_rows`.
