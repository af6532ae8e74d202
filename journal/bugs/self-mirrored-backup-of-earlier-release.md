# A self-mirroring host of 0.3.0 ran on from a backup

- **Found by:** A review of the rules for replicas, then reproduced on a run directory of 0.3.0.
- **Symptom:** A daemon started the nodes of a run in which it was the only host, without asking anyone. If the disk
  was a backup from before a move, the nodes committed a second history, which `resume` refuses as diverged.
  Clients refuse such nodes by their epoch, but TCPCL peers cannot.
- **Cause:** A restarted daemon asks its present and former peers whether its epoch is current. Layouts up to 0.3.0
  record no former ones.
- **Fix:** With such a layout, the daemon waits for `resume`, whose run directory knows the current epoch. That `resume`
  begins a new epoch, after which the daemon rejoins by itself again.
- **Remaining:** [Hosts that joined after the backup](restored-sole-host.md).
- **Cost:** One `resume` after the upgrade of such a run.
- **Test:** `tests/cluster/test_returning_hosts.py`, `test_self_mirrored_host_of_an_earlier_release_waits_for_resume`.
