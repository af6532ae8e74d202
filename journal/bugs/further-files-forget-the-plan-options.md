# A run directory or a written option read `add_contacts` without the keys of `[files]`

- **Found by:** an independent test of aabbd0fe, operations part: `operations-run-directory-forgets-columns`.
- **Symptom:** The same file added a pass of 30 minutes to the scenario, and of 165 minutes to its run.
- **Cause:** Neither the run's input nor the written files had `columns`, `two_way`, `rate`, `reverse_rate`, `delay` or the plan's first day number.
- **Fix:** `ContactInputs` has them, and a written branch has `request_files`. They no longer revert when the scenario is taken back to before a change.
  Runs of 0.5.0 did not record them, and are read as before.
- **Same mistake:** `files.format` never held for added contacts or candidates.
- **Test:** The tests `test_further_files_...` in `tests/scenario/test_change_order.py`.
