# `resume` hung when it collected a stopped run again and a store was damaged

- **Found by:** An independent tester, hosts part: `hosts7-recollection-waits-for-closed-mirror-host`.
  `operator8-old-host-disk-hangs-rebuild` has the same cause, with a host that was restored from before the stop,
  and so has `core8-interrupted-stop-hangs-resume`, in which an aborted stop had deactivated the closed host.
- **Symptom:** A run on two hosts was stopped and collected. A store was then damaged, and the run
  directory was lost. `resume --hosts` printed "stopping" without end. No data was lost.
- **Cause:** The export reopened the host's nodes, but the first collection had deactivated all hosts.
  No daemon started a supervisor, and the other hosts served neither mirrors nor frames.
- **Fix:** While any node is open, a launcher starts each stopped host that has no supervisor. It decides
  that at every poll, so a launcher that is killed after the export leaves nothing undone.
- **Cost:** The closed nodes of the other hosts restart and close again.
- **Test:** `tests/cluster/test_collection.py`:
  `test_rebuilt_directory_repairs_a_store_that_is_damaged_after_the_collection` and
  `test_unpaced_store_is_recomputed_beside_deactivated_hosts`.
