# The clock started while a node was recomputed

- **Found by:** an independent tester of be7c260, core part
  (`core2-kill-at-clock-start-fails-audit`, `core2-kills-at-clock-start-deliver-twice`).
- **Symptom:** A kill at the end of a fast-forward lost paced frames. A second one restarted the
  node from a half-recomputed store, which delivered bundles twice.
- **Cause:** The clock started from a poll that was two round trips old, and a restarted node chose
  to recompute if the clock had not reached its host yet.
- **Fix:** A host records that the epoch may serve only while all its nodes are running. A restarted
  node recomputes only if that record is absent. One lock orders the two.
- **Cost:** One lock per node start in a run with `--fast-forward`.
- **Test:** `tests/cluster/test_status.py`,
  `test_clock_waits_for_a_node_that_restarted_after_the_poll`.
