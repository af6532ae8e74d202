# A stop killed nodes that were being recomputed

- **Found by:** an independent tester of dd7be1a, operator part: `operator4-stop-kills-recomputation`.
- **Symptom:** After a power loss or an upgrade, `stop` failed after 90 s with "no node has advanced", although
  all nodes were busy.
- **Cause:** The [timeout of a stop](endless-stop.md) compared the nodes' plan times. A node that is being
  recomputed reports the time that it had reached before, until it has caught up.
- **Fix:** Each host also reports each node's own plan time and its number of replayed chunks. The
  20 s timeout for a silent host had the same fault. The copy of a paced node's store from or to its mirror
  counts as progress too, and so does each ledger chunk or 4 MB of payloads that a node verifies when it opens or
  closes its store.
  A mirror reports each part of its own verification to the node. [Retries do not count](stop-counts-retries.md).
- **Cost:** One mirror message per verified part.
- **Test:** `test_stop_waits_for_a_node_that_is_being_recomputed` in `tests/cluster/test_status.py`,
  `test_copy_of_a_store_counts_as_progress`, `test_verification_of_a_store_counts_as_progress` and
  `test_verification_by_the_mirror_counts_as_progress_once_per_stop`.
