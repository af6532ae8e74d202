# A command of root ended another user's run

- **Found by:** an independent test of aabbd0fe, operator part.
- **Symptom:** After root's `control`, the nodes died with `PermissionError`, and the owner could neither resume nor extract.
- **Cause:** `control`, `stop`, `resume` and `recv` replaced files of the run with ones that belonged to root.
- **Fix:** They refuse if a file that they create would get another owner than `run.json` has. Comparing user IDs would refuse the owner
  on a file system that maps users.
- **Test:** `test_root_writes_nothing_into_the_run_of_another_user` in `tests/cluster/test_control.py`.
