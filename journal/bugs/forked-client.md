# Forked processes got each other's receipts

- **Cases:** `stores-forked-client-swaps-receipts`.
- **Found by:** an independent test of 8896c97, stores part.
- **Symptom:** With a `Client` in a `multiprocessing.Pool`, refused submissions had receipts and
  stored ones had errors.
- **Cause:** The children shared the parent's sockets, on which replies are matched by order.
- **Fix:** After a fork, the child closes its copies of all sockets and takes new client IDs. An
  inherited receiver is a second receiver, and gets `EndpointBusyError` while the parent's is open.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_forked_processes_get_their_own_receipts_and_not_the_receiver`.
