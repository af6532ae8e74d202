# A partition shorter than `failover_timeout` killed the isolated nodes

- **Case:** `cluster-short-partition-kills-nodes`, from an independent test of aabbd0fe, cluster part.
- **Symptom:** After 25 s without a network, with a timeout of 30 s, each isolated daemon killed its nodes. No failover followed, and 50 of 50 bundles
  stayed undelivered.
- **Cause:** `RunRegistry._is_serving` killed them when the lease ended, at half of the timeout. The kill was the only way in which a TCPCL peer,
  which connects to its node directly, ceased to be served.
- **Fix:** Only a later epoch ends the nodes. Without a lease the daemon refuses its clients as before, and creates `expired-lease` in the runtime
  directory. A node with TCPCL listeners polls that file, and meanwhile has neither sessions nor listeners. It kills the nodes only if it cannot
  create the file.
- **Rejected:** SIGSTOP. A stopped node keeps its TCPCL ports, which the next epoch needs if the daemons share a machine.
- **Tests:** `test_nodes_survive_the_end_of_their_lease_while_no_later_epoch_exists` in `tests/cluster/test_failover.py`, and
  `test_node_serves_no_peer_while_its_host_has_no_lease` in `tests/client/test_tcpcl_listeners.py`.
