# A host's recovery took time proportional to its logs

Found by an independent test of aabbd0fe, cluster part (`cluster-log-scan-delays-recovery`).

- **Symptom:** At 1,000 paced nodes, a reboot of 3 s stopped a host's clients for 116 s, 74 s of them before any node started. `status` named no cause, or
  asked for `resume` without need.
- **Cause:** `check_disk` decoded every replica's active log, and searched its unused space byte by byte: on the host, on its peers, and on the host again. Each
  daemon did so in one thread. A proposal of an epoch read all logs twice.
- **Fix:** Validated summaries, a search of sector starts only, and worker processes; see [the design](../recovery-scans.md). `check_disk` reads its own host again only to confirm a
  rollback. `status` names each host that confirms its epoch or starts its nodes, and drops the missing voters once a majority has answered.
- **Tests:** `tests/store/test_log_summary.py`, `tests/cluster/test_replica_scans.py`, and `test_recovering_host_is_named_while_the_run_starts_again` in `tests/cluster/test_status.py`.
