# Open: a command of root makes another user's run unusable

- **Found by:** an independent test, operator part.
- **Symptom:** After `control` by root, the owner's `control` fails on `commands.lock`. If root's umask is 027, all nodes also die, and the
  owner can neither `stop`, `resume` nor `extract`. After root's `recv` on an ended run, the owner's `recv` fails on `acknowledged/`.
- **Cause:** These commands create and replace files in the run and runtime directories without checking who owns the run.
- **Possible fix:** Refuse every command that writes to another user's run.
- **Expected failure:** `test_control_by_root_leaves_the_command_log_to_the_owner` in `tests/cluster/test_operator_workflows.py`.
