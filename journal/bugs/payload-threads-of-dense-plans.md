# Payload threads of a dense plan exceeded the memory estimate

- **Found by:** an independent test, unpaced part. It came with [the threads of large runs](../payloads-on-many-nodes.md), and was never released.
- **Symptom:** A mesh of 64 nodes and 4,032 links took 1.7 GB and 4,245 tasks, against an estimate of 974 MB. Without threads it took 1.0 GB, and less CPU time.
- **Cause:** Each used link has a thread of about 170 kB, which neither `ResourceModel` nor `should_move_on_threads` counted.
- **Fix:** A run of over 32 nodes with more than 8 links per node keeps its payloads in the frames. The uncounted memory is then at most 1.4 MB per node.
- **Cost:** A plan with many links of which it uses few also forgoes the threads, and runs as in 0.6.0.
- **Test:** `test_threads_need_few_links_per_node` in `tests/cluster/test_large_transfers.py`.
