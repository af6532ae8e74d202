# The audit counted the rest of a refused block as unreserved data

- **Found by:** a random plan with parallel links, fixed timers and a full relay.
- **Symptom:** A correct run failed `storage.unreserved`.
- **Cause:** The receiver refused a block on one link, and discarded its rest from another. The check matched a
  session's data with its reservation or refusal only on the same link, and in the same partition of the evidence.
- **Fix:** It matches them by sender and session, over the whole run.
- **Cost:** The audit keeps one row per block that a node with a store over half full receives.
- **Test:** `tests/analysis/test_audit_input_buffers.py`.
