# Open: the hold of a killed or suspended `control` can stop the clock indefinitely

- **Symptom:** The clock stays at the hold until the next command or `resume`. No data is lost.
- **Killed, without a launcher:** The daemons cannot decide the command if the majority needs the run directory's vote, which only a
  launcher or `control` casts. On one machine, only the supervisor ends a hold, and without a launcher nothing restarts a dead one.
- **Suspended, on one machine:** The supervisor ends a hold only once it has the command lock, which a suspended `control` keeps.
  The clock continues when that process continues or exits.
- **Expected failures:** `test_a_hold_ends_without_a_launcher_if_the_majority_needs_the_run_directory` in
  `tests/cluster/test_control_hosts.py`, and `test_the_hold_of_a_suspended_command_ends` in `tests/cluster/test_control.py`.
  The case of the dead supervisor has none.
