# A restored host that catches up in part no longer shows that it is old

Open. Five hosts: a has the nodes, and their mirrors are on the others. Host a is restored from a backup, and b is lost. Hosts c, d and e are a
majority that did not restart, so a rejoins, and each node with a surviving mirror catches up. `resume` without b then finds no replica that
is behind, and the nodes whose mirrors were on b continue from the backup. Their later bundles are lost, and the audit can pass unless a client
presents a store version.

With three hosts, a cannot rejoin before `resume`, which compares the replicas and refuses. A fix would record on the host that a mirror had
confirmed frames that its store lacked, and keep that record until every store of the host has been compared with its mirror.

Test: `test_restored_host_that_has_caught_up_in_part_is_still_old` in `tests/cluster/test_majority.py`, an expected failure.
