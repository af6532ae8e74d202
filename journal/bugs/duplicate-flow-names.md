# Two rows of a list got one bundle ID

- **Found by:** an independent test of 8896c97, inputs part (`inputs-duplicate-bundle-ids`).
- **Symptom:** Two flows had one name, and `check` named a wrong line or crashed.
- **Cause:** Rows were grouped by the raw `flow` cell, and an empty one was replaced afterwards.
- **Fix:** The name is derived before the grouping.
- **Cost:** None.
- **Test:** `tests/scenario/test_columns.py`, `test_derived_and_stated_flow_name_are_one_flow`.
