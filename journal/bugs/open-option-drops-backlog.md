# Open: an option at plan time 0 can drop the backlog

- **Found by:** an independent test, operator part.
- **Symptom:** `whatif` without `--at` lets `drop = true` remove products that are in custody at the start, so others appear to be on time.
  With `--at 1s`, the rule is refused or spares them, as documented.
- **Cause:** At time 0, `scenario/products.py` counts no row as past, not even one of a backlog.
- **Expected failure:** `test_change_at_the_start_keeps_the_backlog` in `tests/cluster/test_operator_workflows.py`.
