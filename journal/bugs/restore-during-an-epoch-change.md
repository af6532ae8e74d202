# A restore under a running daemon is missed while its processes restart

`RestoreGuard` keeps each replica's last synced frame in the runtime directory, which `LocalHost.kill_processes` deletes: in every new epoch, after a lost
lease and after a failure. A restore from then until the replica has met its peers is visible only to those peers.

With two workers, a failover leaves no peer. The restored mirror becomes the store, and clients get bundles again or lose them. A client that has kept its
`Client` raises `RolledBackError`, and the lost host fails the run with `DivergedError` if it returns. Otherwise the audit can pass. Two fault runs that restored a host
within seconds of a failover ended in those errors.

The daemon could keep the versions across `kill_processes`, but they must then follow a store that `demote_stores` turns into a mirror, and a replica that a
later epoch discards.

Expected failure: `test_restore_is_detected_after_a_daemon_has_killed_its_processes` in `tests/cluster/test_restore_detection.py`.
