# A relay was recomputed after its neighbors had left the fast-forward

- **Found by:** an independent tester of a35685f, core part (`core13-self-restart-at-partial-service-loses-bundles`).
- **Symptom:** Power was lost [between two hosts' writes of `served.json`](partial-service-record.md), and the daemons
  restarted their nodes before any `resume`. 46 of 50 bundles were lost, and the audit failed.
- **Cause:** The relay's frame log was missing, because its directory entry was not synced, or damaged. Its host had no
  record, so it cleared its store and waited for frames. The source's host had one, so it repeated none.
- **Fix:** Before a node reports the end of a fast-forward, it syncs the log's entry. On several hosts it also creates
  `control/fast-forwarded-EPOCH-NODE`. No host records the epoch before all nodes have reported, so a node without that
  file may be recomputed. A node with it may be recomputed only from a complete log. Otherwise it keeps its store and
  fails the run, and `resume` begins an epoch, which [decides for all](host-loss-at-fast-forward-end.md).
  The rule is the node's own, so it also holds under a live launcher, for a short log and for another release's log.
- **Rejected:** Asking the other hosts when a daemon starts. One of them can write its record after the answer, and a
  supervisor restarts nodes without asking.
- **Not covered:** A disk that is restored from a backup made during the fast-forward lacks the file;
  see [that bug](restored-host-skips-fast-forward.md).
- **Cost:** Two directory syncs per node and fast-forward. Such a damaged log needs `resume` even if no host has the record;
  a `resume` that itself starts that node fails, and the next one succeeds.
- **Test:** `test_incomplete_frame_log_between_two_service_records_loses_no_bundle`.
