# A `drop` at plan time 0 removed products that were in custody

- **Found by:** an independent test of aabbd0fe, operator part: `t-operator-whatif-drops-backlog`.
- **Symptom:** `whatif` without `--at` dropped backlog rows without a warning, and other products gained time that no team could give them.
- **Cause:** At time 0 no row counted as past, so that a rule could move a backlog to another priority.
- **Fix:** A backlog is always past for `drop`. A rule that matches nothing else is refused, and otherwise a warning counts the rows.
- **Test:** `test_backlog_cannot_be_dropped_at_the_start` in `tests/scenario/test_change_order.py`.
