# Open: each node loads its own input for `control apply`

- **Found by:** `benchmarks/control_latency.py` ([live-changes](../live-changes.md#an-outage-of-one-link)).
- **Symptom:** With 1,000 nodes, the first change takes about 1 GB, and takes effect after 4 to 10 s instead of 2 s. Even in a run of four nodes, one that the change does not affect grows by 1.1 MB.
- **Cause:** Every node process loads the changed input and a new timeline, whether or not the change affects it. The loaded objects are small: 17 kB with 21 nodes and
  37 kB with 501, by `tracemalloc`. The memory is mostly inherited pages that the process copies when it first runs that code.
- **Attempts:** Saved inputs refer to the run's columns and flows, which reduced 1.7 GB to 1.0 GB. [Shared cost tables](../linear-costs.md#wrong-guesses-and-misses) gained nothing.
- **Expected failure:** `test_change_takes_little_memory_in_a_node_that_it_does_not_affect` in `tests/cluster/test_open_memory_bugs.py`. It bounds the memory, not the time.
