# An unpaced run went on after it had dropped a message or payload bytes

- **Found by:** an independent test of aabbd0fe, recovery and stalls parts. Cases: `recovery-deleted-sockets-change-result`,
  `recovery-checkpoint-keeps-lost-payload`, `stalls-read-error-fails-audit`.
- **Symptom:** After a deletion of the shared memory, 0 of 10 products arrived under a passed audit. A kill of a node and its
  supervisor, or one `EIO` in `sendfile`, failed the audit with `delivery.regenerated`.
- **Cause:** Five places dropped data on the assumption that the peer had died, and that its supervisor would roll the run back: a
  failed connection or write for frames, the same for payload streams, and a stream that ends early. If the peer lived, or a checkpoint
  came first, the loss stayed. A read error was also taken for a closed socket, or for wrong bytes.
- **Fix:** All call `emulator/message_loss.py`, which ends the process before its next report unless the nodes are closing or paced.
  An `EIO` is retried five times; a read that still fails is an error of the node, and so a rollback.
- **Rejected:** Comparing the frame counts at each checkpoint. The nodes would first write wrong ledger rows, and the comparison after
  the rollback would then reject sound checkpoints. Requesting the rollback at once: if the peer was killed, the supervisor would often
  miss its exit cause and backoff, so the process waits 1 s for the supervisor. Only raising the read error: the case injects one into every
  new process, and three errors fail a run.
- **Cost:** A stream that always fails now ends the run with its error, instead of failing the audit.
- **Tests:** `test_unpaced_run_that_drops_data_rolls_back`, `test_transient_read_error_in_sendfile_is_retried` and
  `test_streams_that_always_fail_end_the_run_with_their_error` in `tests/cluster/test_payload_evidence.py`.
