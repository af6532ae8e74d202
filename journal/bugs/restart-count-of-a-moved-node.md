# A moved node loses its restart count

Each host counts the starts of its nodes in its own status snapshot. A node that moves, or whose disk is replaced, starts again at 0, so
`status` and `process_restarts` omit that restart and all earlier ones. After two failovers and a kill, the nodes of an unpaced run had
counts of 1, 2 and 3. The ledger and the digest are not affected.

The launcher's snapshot has the earlier count, but a failover needs no launcher. A fix must pass the counts with the heartbeats and
the assignment.

Expected failure: `test_restart_of_a_moved_node_is_counted` in `tests/cluster/test_recomputation_faults.py`.
