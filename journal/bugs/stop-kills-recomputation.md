# A stop killed nodes that were being recomputed

- **Found by:** an independent tester of dd7be1a, operator part: `operator4-stop-kills-recomputation`.
- **Symptom:** After a power loss or an upgrade, `stop` failed after 90 s with "no node has advanced", although
  all nodes were busy.
- **Cause:** The [timeout of a stop](endless-stop.md) compared the nodes' plan times. A node that is being
  recomputed reports the time that it had reached before, until it has caught up.
- **Fix:** Each host also reports when any of its nodes last made progress, which `status` already used. The
  20 s timeout for a silent host had the same fault. The copy of a paced node's store from or to its mirror
  counts as progress too, and so does each ledger chunk or 4 MB of payloads that a node verifies when it opens or
  closes its store.
- **Open:** A mirror verifies its copy when a node reconnects, and that does not count. If it takes over 90 s during
  a stop, the run needs a `resume`. A node repeats a failed session without limit, so counting every such
  verification would make a stop endless again. This was read in the code, and not run.
- **Cost:** None.
- **Test:** `test_stop_waits_for_a_node_that_is_being_recomputed` in `tests/cluster/test_status.py`,
  `test_copy_of_a_store_counts_as_progress` and `test_verification_of_a_store_counts_as_progress`.
