# A stop killed nodes that were being recomputed

- **Found by:** an independent tester of dd7be1a, operator part: `operator4-stop-kills-recomputation`.
- **Symptom:** After a power loss or an upgrade, `stop` failed after 90 s with "no node has advanced", although
  all nodes were busy.
- **Cause:** The [timeout of a stop](endless-stop.md) compared the nodes' plan times. A node that is being
  recomputed reports the time that it had reached before, until it has caught up.
- **Fix:** Each host also reports when any of its nodes last made progress, which `status` already used. The
  20 s timeout for a silent host had the same fault. The copy of a paced node's store from or to its mirror
  counts as progress too. The local verification of a store does not, so one that takes over 90 s needs a `resume`.
- **Cost:** None.
- **Test:** `test_stop_waits_for_a_node_that_is_being_recomputed` in `tests/cluster/test_status.py`, and
  `test_copy_of_a_store_counts_as_progress`.
