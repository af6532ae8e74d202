# The audit passed although a running host had the lost commits

- **Found by:** An independent test of aabbd0fe, stores part: `stores-cut-off-witness-stays-silent`; K37 and K42.
- **Symptom:** `resume` omitted a silent host after a restore. That host returned and left its epoch, and `stop` exited with 0.
- **Cause:** Nothing compared a removed or omitted host with the stores that continued.
- **Fix:** A host that leaves its epoch compares its confirmed frames with the next epoch's replicas. The launcher asks every host that
  may have a copy before it accepts the results. Either records the rollback on the current hosts, which fails the run until `resume --force`.
- **K42:** Reproduced on three daemons: the store is restored by a reboot, the mirror with the commit is down, and the other lags. The loss is
  now detected if that mirror's host answers before the audit. If its disk is destroyed, no fix exists: the surviving disks
  equal those of a run that was idle since the backup, and whose hosts had the same faults. Only a client's receipt can tell.
- **Cost:** The collection reads the active log segment of each replica, and waits up to 3 s for a silent former host. So does a `resume` that begins an epoch.
- **Test:** `tests/cluster/test_witnessed_rollbacks.py`: `test_superseded_host_fails_the_run_that_has_lost_its_commits`,
  `test_audit_asks_an_omitted_host`, `test_mirror_that_returns_reveals_a_rollback_which_the_other_one_has_missed`; the model's rule "lost commit".
