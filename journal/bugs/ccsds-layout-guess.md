# `Rate (Bps)` was read as bit/s in one column order

- **Found by:** an independent test of 8896c97, inputs part (`inputs-bps-title-read-as-bits`).
- **Symptom:** The rate was 8 times too low, and a stray eighth cell became a loss of 100%.
- **Cause:** Any seven columns in CCSDS order were taken for the CCSDS layout.
- **Fix:** That layout needs its titles. All cells beyond the last title are checked, not only the
  first.
- **Cost:** Under other titles, a loss column needs a title. The fixture of `test_loader.py` got
  one.
- **Test:** `tests/scenario/test_columns.py`, `test_bps_is_ambiguous_in_any_column_order` and the
  two after it.
