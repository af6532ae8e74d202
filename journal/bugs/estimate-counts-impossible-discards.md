# The memory estimate subtracted idle discards that could not occur

- **Found by:** an independent test, unpaced part. It came with [the idle discards](../node-memory.md#what-grew-with-the-plan), and was never released.
- **Symptom:** Under a memory limit, the estimate for 300 nodes fell from 1.76 to 1.46 GB, but the peak stayed at 1.6 GB.
- **Cause:** A node is idle after a wait of 0.5 s, and its status period of 1 ms per node ends every wait earlier below 334 nodes, and many below 500.
- **Fix:** `needs_idle_discards`, which the nodes and the estimate both use, requires 500 nodes.
- **Test:** `test_no_idle_discards_are_expected_of_nodes_that_sleep_under_half_a_second` in `tests/emulator/test_heap_template.py`.
