# A fast-forward hung after a stop had closed only some nodes

- **Cases:** `operator-stopped-fast-forward-hangs`.
- **Found by:** an independent test of 8896c97, operator part.
- **Symptom:** After `stop` with a silent host, `resume` waited for ever for a node that was closed.
- **Cause:** A node whose store was closed recovered as a paced one, and exited without the report
  for which the coordinator waited before it let the others close.
- **Fix:** A store that was closed before the clock started is cleared and recomputed, as in an
  unpaced run. A node that has finished its fast-forward closes without the coordinator if another
  is already paced.
- **Failed attempts:** None.
- **Cost:** Such a `resume` repeats the fast-forward up to the stop.
- **Test:** `test_stopped_fast_forward_is_recomputed_beside_closed_nodes`.
