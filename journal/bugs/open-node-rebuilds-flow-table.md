# Open: each node process builds a table of all flows if the first node is a hub

Found by an independent test of aabbd0fe, scale part. No fix has been attempted.

## `scale-ten-thousand-nodes-memory`

- **Symptom:** With 10,000 nodes and 31,411 flows, each terminal has 10.9 MB of private memory instead of 4.4 MB, and the start takes 195 s.
- **Cause:** `_load_input` fills the plan's caches by constructing node 0. A node with unlimited storage and no flows needs no
  `_RouteLimits`, so each forked node builds its own.
- **Expected failure:** `test_forked_node_builds_no_table_of_all_flows_if_the_first_node_is_a_hub` in
  `tests/emulator/test_open_scaling_bugs.py`.
