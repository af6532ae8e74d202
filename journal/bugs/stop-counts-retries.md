# A stop never ended while a node repeated a failing copy

- **Found by:** an independent tester, hosts part: `hosts6-stop-never-ends-on-failing-mirror`.
- **Symptom:** A mirror's disk failed partway through each copy. `stop` still ran after 200 s.
- **Cause:** Since [the fix for recomputations](stop-kills-recomputation.md), each part of each attempt restarted
  the 90 s timeout. So did each fork of a node, and each connection that was reset during a copy.
- **Fix:** Only getting further than before counts. A mirror client reports the steps that no earlier attempt
  reached. During a stop, the launcher keeps each node's largest step count and plan time per phase.
- **Cost:** A node that dies or reconnects during a stop, and needs over 90 s to get back to where it was in
  that stop, is killed. `resume` completes the run.
- **Test:** `test_repeated_copy_does_not_count_as_progress`, `test_stop_ends_although_a_node_restarts_repeatedly`.
