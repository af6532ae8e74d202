# Nodes were started a second time during a stop

- **Found by:** The log of the failure in [another bug](replaced-store-forgets-its-time.md). That log is gone, so the cause
  below comes from the code; the test reproduces it.
- **Symptom:** After a reboot in a stop, the nodes were killed in their recomputation and started again.
- **Cause:** Until a restarted supervisor has its shared memory, the host's snapshot says that its nodes are closed. A launcher
  then asks for the export, which finds open stores and restarted the nodes to repair them.
- **Fix:** The export restarts only nodes that are still closed.
- **Cost:** None.
- **Test:** `tests/cluster/test_collection.py`, `test_export_restarts_no_node_that_is_open_again`.
