# A carriage return in a flow's name crashed the export

- **Found by:** an independent test of 8896c97, connectors part
  (`connectors-export-flow-name-traceback`).
- **Symptom:** `_csv.Error` after the search.
- **Cause:** The CSV writer quotes only the characters of its own line terminator.
- **Fix:** `flows.csv` has line feeds for all line breaks, as its reader would make them.
- **Cost:** None.
- **Test:** `tests/links/test_start_script.py`, `test_each_arrival_counts_for_its_own_submission`.
