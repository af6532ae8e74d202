# A node forked its successor although threads were alive

- **Cases:** `core-known-k28-plugin-thread-hangs-successor`.
- **Found by:** a reading of the code (K28), and then an independent tester of 8896c97, core part.
- **Symptom:** With a plugin that computes in a thread pool, the node waited 10 s at a scripted
  crash, forked, and hung in its first transmission.
- **Cause:** The wait for other threads had no failure path, so the successor inherited their locks
  and queues.
- **Fix:** Beside other threads the node does not fork. It recovers from its store in the same
  process, as in a replay, which gives the same result.
- **Failed attempts:** Raising an error made the supervisor restart the node. That cost 10 s per
  crash, failed the run at the third, and counted as an unscripted restart in a paced run.
- **Cost:** Such a node is not killed at its scripted crashes. A native thread costs one wait of 10
  s.
- **Test:** `tests/emulator/test_successor.py`.
