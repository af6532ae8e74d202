# A plan and its update could exceed 60 link types

- **Found by:** an independent test of 8896c97, inputs part
  (`inputs-link-types-past-limit-with-update`).
- **Symptom:** The excess contacts carried nothing.
- **Cause:** The limit was checked per file.
- **Fix:** It is checked for their union.
- **Cost:** None.
- **Test:** `tests/scenario/test_ineffective_input.py`, `test_link_type_limit_covers_plan_updates`.
