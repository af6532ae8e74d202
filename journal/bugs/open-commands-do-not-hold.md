# Open: a confirmed command may not hold, and a refused one may stop the clock

Found by an independent test of aabbd0fe, clients, history, operator and stalls parts. No fix has been attempted.

## `clients-stop-precedes-pause`

- **Symptom:** A lagging run is `paused` while its plan time advances, and `stop` ends it before the pause.
- **Cause:** A command takes its time from the wall clock. `build_run_status` and `NodeLoop.close` do not wait until the nodes reach it.
- **Expected failure:** `test_lagging_run_is_not_paused_before_its_nodes_reach_the_pause` in `tests/cluster/test_open_status_bugs.py`. It
  covers the state, but not the time of the stop.

## `clients-stop-after-reboot-in-pause`, `history-pause-time-not-stored`

- **Symptom:** After a reboot or a failover during a pause, `stop` ends the run before the pause.
- **Cause:** `Pacer.request_clock_commit` stores the plan time only after a full period, which a paused clock never completes.
- **Expected failure:** `test_node_stores_the_plan_time_of_a_pause` in `tests/emulator/test_open_command_bugs.py`.

## `operator-refused-pause-stops-clock`

- **Symptom:** A command that a nearly full disk refuses leaves the clock stopped until there is space.
- **Cause:** The hold takes the last block, and `CommandPublisher` ends it in shared memory only after another durable write.
- **Expected failure:** `test_command_that_a_full_disk_refuses_leaves_the_clock_running` in `tests/cluster/test_open_fault_bugs.py`.

## `stalls-later-apply-is-overridden`

- **Symptom:** An `apply` that needs a lead, such as an outage, silently overrides a later `apply` that needs none.
- **Cause:** `_find_earliest_time` avoids only the exact times of pending changes, and changes apply in the order of their times.
- **Expected failure:** `test_later_change_is_not_silently_overridden_by_an_earlier_one` in `tests/emulator/test_open_command_bugs.py`.

## `clients-slow-speed-after-fast-forward`

- **Symptom:** If `--fast-forward` divided by `--speed` exceeds 36.5 years, the run stalls before the end of the fast-forward.
- **Cause:** The clock starts at that elapsed time, which `Pacer._compute_plan_time` limits to `NEVER`.
- **Expected failure:** `test_slow_clock_starts_at_the_end_of_a_long_fast_forward` in `tests/emulator/test_open_command_bugs.py`.
