# Open: a client in the middle of a large message does not follow a failover

- **Symptom:** A host goes silent during a transfer of several MB. A receiver blocks for its whole `timeout`, and then raises
  `NodeUnreachableError`, although the moved node serves new clients. A sender continues only after its whole `timeout`.
- **Cause:** `NodeConnection._wait_for_message` seeks the node elsewhere only until the first byte of a reply. `receive_view` and `send` block
  for the whole timeout, and `_retry_operation` then has no time left.
- **Found by:** an independent test, clients part.
- **Expected failure:** `tests/cluster/test_transfer_failover.py`, for the sender.
