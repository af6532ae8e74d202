# A client in the middle of a large message did not follow a failover

- **Cases:** `t-history-transfer-ignores-failover`.
- **Found by:** an independent test, clients part.
- **Symptom:** A host went silent during a transfer of several MB. A receiver blocked for its whole `timeout`, and then raised
  `NodeUnreachableError`, although the moved node served new clients. A sender continued only after its whole `timeout`.
- **Cause:** `NodeConnection` sought the node elsewhere only until the first byte of a reply. `receive_view` and `send` blocked for the whole timeout.
- **Fix:** Both take a handler that runs after each second without progress. Every wait of a client uses the same one, `_check_stall`.
- **Cost:** None known.
- **Test:** The upload and the download in `tests/cluster/test_transfer_failover.py`.
