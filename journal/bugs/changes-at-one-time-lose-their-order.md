# A second option's `cancel` kept the pass that the first had added

- **Found by:** an independent test of aabbd0fe, operations part: `operations-cancel-keeps-added-pass`.
- **Symptom:** A borrowed pass carried data inside a period that a further `whatif` had cancelled.
- **Cause:** `branch_scenario` concatenated the two changes' fields, and applied all cancellations before all additions.
- **Fix:** A change has ordered steps, which the files list under `steps`. [samples](../samples.md) has the alternatives.
- **Test:** `test_changes_at_one_time_apply_in_their_order` in `tests/scenario/test_change_order.py`.
