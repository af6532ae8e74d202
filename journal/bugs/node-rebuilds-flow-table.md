# Each node process built a table of all flows if the first node was a hub

- **Found by:** An independent test of aabbd0fe, scale part (`scale-ten-thousand-nodes-memory`).
- **Symptom:** With 10,000 nodes and 31,411 flows, each terminal had 10.9 MB of private memory instead of 4.4 MB. The start took 195 s, and the run
  reached only plan hour 3 in ten minutes, at 117 GB.
- **Cause:** The supervisor filled the plan's caches by constructing node 0. A node with unlimited storage and no flows needs no
  `_RouteLimits`, so each forked node built its own, and copied the pages of all flows to do so.
- **Fix:** Those limits are looked up in the sorted columns of `FlowTable`. `fill_plan_caches` builds every table of the whole plan by name, before the forks.
- **Twins:** Each node also indexed all policies, scanned all links for its neighbors and all contacts for their least rate, filled and pickled a search
  array with three elements per node, and after an outage cached all senders of the receiver. After a plan update, it iterated over all nodes.
  See [node-memory](../node-memory.md#what-grew-with-the-plan).
- **Test:** `test_memory_of_a_forked_node_does_not_grow_with_the_plan`.
