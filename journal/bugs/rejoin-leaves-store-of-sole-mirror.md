# With two hosts, a rejoin left a large store away from its home, and gained nothing

- **Found by:** an independent test, recovery part. It came with the limit on a rejoin's copies, and was never released.
- **Symptom:** With two hosts and a `voter_only` one, a node with 300 MB in custody did not return to its rejoining host. Clients still waited 8.6 s for the copy.
- **Cause:** `_limit_moves` dropped the move, but the rejoining host became the node's only mirror, for whose first frame the node waits.
- **Fix:** The limit applies only to an epoch with second mirrors. With two hosts the node returns, and clients wait for the copy, as in 0.6.0.
- **Test:** `test_rejoin_moves_a_large_store_to_a_home_that_would_be_its_only_mirror` in `tests/cluster/test_failover_rules.py`.
