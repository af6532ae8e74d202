# Open: paced nodes are killed needlessly, or stay silent after a restart

Found by an independent test of aabbd0fe, cluster, clients and stalls parts. No fix has been attempted.

## `cluster-short-partition-kills-nodes`

- **Symptom:** A partition of over half of `failover_timeout` kills the isolated nodes, although no failover follows. Their frames in flight
  are lost.
- **Cause:** `RunRegistry._is_serving` kills them when the lease ends, without knowing of a later epoch.
- **Expected failure:** `test_nodes_survive_the_end_of_their_lease_while_no_later_epoch_is_known` in
  `tests/cluster/test_open_fault_bugs.py`.

## `stalls-killed-builder-kills-nodes`

- **Symptom:** Killing the builder process of a `control apply` restarts all nodes of its host.
- **Cause:** `HostChangeFollower.poll_changes` raises the builder's `InputError`, which ends the coordinator.
- **Expected failure:** `test_coordinator_repeats_the_build_of_a_killed_builder` in `tests/emulator/test_open_fault_bugs.py`.

## `clients-restarted-node-silent-for-lag`

- **Symptom:** On several hosts, a node that restarts while the run lags sends nothing until the wall clock's plan time, so later bundles
  expire.
- **Cause:** `_start_round` in `host_exchange.py` promises the node's own next event time, which ignores incoming frames.
- **Expected failure:** `test_idle_node_promises_no_silence_beyond_the_frames_of_a_lagging_neighbor` in
  `tests/emulator/test_open_fault_bugs.py`.
