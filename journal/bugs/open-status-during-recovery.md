# Open: `status` and the summary can be false during and after a recovery

Found by an independent test of aabbd0fe, clients, stalls, cluster, operator and recovery parts. No fix has been attempted.

## `clients-failover-shown-as-interrupted`

- **Symptom:** During a failover without a launcher, the state is `interrupted` for a few seconds.
- **Cause:** `_classify_state` does not count an active daemon as alive before its supervisor starts.
- **Expected failure:** `test_failover_without_a_launcher_is_not_shown_as_interrupted` in `tests/cluster/test_open_status_bugs.py`.

## `stalls-rejoin-shown-as-failed`

- **Symptom:** While a fenced host rejoins, the state of the healthy run is briefly `failed`.
- **Cause:** `_classify_state` takes the failures of hosts in any epoch.
- **Expected failure:** `test_failure_of_a_fenced_epoch_is_not_the_failure_of_the_run` in `tests/cluster/test_open_status_bugs.py`.

## `cluster-power-loss-resets-restart-counts`

- **Symptom:** After a power loss, `process_restarts` and `status` count the host's restarts from 0.
- **Cause:** The snapshot is not synced, and nothing falls back to `Layout.start_counts`.
- **Expected failure:** `test_loss_of_the_unsynced_snapshot_keeps_the_restart_counts` in `tests/cluster/test_open_status_bugs.py`.

## `operator-added-host-resets-restart-count`

- **Symptom:** A node that `resume --hosts` moves to an added host loses its restart count.
- **Cause:** `LocalHost._write_assignment` writes the snapshot before it creates `control/`, and the error is suppressed.
- **Expected failure:** `test_added_host_keeps_the_restart_counts_of_its_nodes` in `tests/cluster/test_open_status_bugs.py`.

## `recovery-in-process-stop-ends-at-zero`

- **Symptom:** `stop` ends an interrupted in-process run at plan time 0, not at the time that `status` showed.
- **Cause:** `_replay_plan` accepts the stop after its first step, and ignores the snapshot.
- **Expected failure:** `test_stop_ends_an_interrupted_in_process_run_at_its_reached_time` in `tests/cluster/test_open_status_bugs.py`.
