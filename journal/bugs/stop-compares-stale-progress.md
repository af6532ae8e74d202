# A stop compared recomputed nodes with the progress of killed ones

- **Found by:** an independent tester of a35685f, changes part (`changes13-stop-compares-stale-progress`).
- **Symptom:** All processes of a long unpaced run were killed, without a reboot. After an upgrade or the loss of
  `frames/`, `stop` failed after 90 s with "no node has advanced", although all nodes advanced. Nothing was lost.
- **Cause:** The status table of the killed processes survived, and the first poll read it before the new supervisor
  replaced it. [During a stop](stop-kills-recomputation.md), only progress beyond the maximum so far counts.
- **Fix:** Before a launcher starts an active host that has no live process, it removes the table. That of an inactive or
  failed host stays, since on a full disk it is the only record of the close or the failure.
- **Limit:** Nodes that are killed during a stop must still exceed their earlier progress within 90 s,
  [or a stop could be endless](endless-stop.md). Another `stop` then completes.
- **Cost:** None.
- **Test:** `test_restarted_host_reports_no_progress_of_killed_nodes`.
