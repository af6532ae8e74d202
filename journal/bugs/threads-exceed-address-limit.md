# Payload threads exceeded a limit on the address space

- **Found by:** an independent test, unpaced part. It came with [the threads of large runs](../payloads-on-many-nodes.md), and was never released.
- **Symptom:** Under `ulimit -v 3000000`, a hub with 119 neighbors failed the run with "can't start new thread". 0.6.0 completes it.
- **Cause:** `should_move_on_threads` checked tasks, descriptors and memory, but not the address space of the threads' stacks and arenas.
- **Fix:** With a limit on the address space or the data segment, runs of over 32 nodes keep their payloads in the frames.
- **Test:** `test_threads_need_an_unlimited_address_space` in `tests/cluster/test_large_transfers.py`.
