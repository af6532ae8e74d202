# `report` failed on a run with a redundant plan update

- **Found by:** an independent test, changes part. It came with [ignoring such updates](repeated-unchanged-updates-lose-products.md), and was never released.
- **Symptom:** `report` ended with a `ValueError` if an update gave its nodes the contacts that they already had.
- **Cause:** `tabulate_plan_updates` looked each update up among those that a node applies, which omit the redundant ones.
- **Fix:** It takes the last earlier revision that informs the node. No other caller of `list_revisions` looks an update up.
- **Test:** `test_redundant_plan_update_is_listed_without_changes` in `tests/report/test_page_figures.py`.
