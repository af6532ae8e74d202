# Open: a transient error or a slow peer counts as a permanent failure

Found by an independent test of aabbd0fe, stalls and operator parts. No fix has been attempted.

## `stalls-transient-error-rejects-checkpoint`

- **Symptom:** ENOMEM while a checkpoint is read deletes it, so an unpaced run can restart from plan time 0.
- **Cause:** `NodeCheckpoints._read_content` takes every `OSError` for corruption.
- **Expected failure:** `test_transient_read_error_keeps_a_valid_checkpoint` in `tests/emulator/test_open_fault_bugs.py`.

## `operator-new-key-stalls-surviving-nodes`

- **Symptom:** After the daemons restart with a new key, the run stalls with "the cluster keys differ" if a killed daemon's processes
  survived.
- **Cause:** `RunRegistry.rejoin_runs` adopts a supervisor that has the previous key, and `_is_same_key` compares equal paths as equal keys.
- **Expected failure:** `test_daemon_with_a_new_key_replaces_the_supervisor_with_the_old_one` in `tests/cluster/test_open_fault_bugs.py`.

## `stalls-deleted-logs-fail-collection`

- **Symptom:** If `RUN/logs` is deleted during a run, the collection fails, and the run needs `resume`.
- **Cause:** `export_results` lists that directory to delete the empty logs.
- **Expected failure:** `test_results_are_exported_after_the_logs_were_deleted` in `tests/cluster/test_open_fault_bugs.py`.
