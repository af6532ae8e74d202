# Open: a daemon closes the mailbox of a paused receiver

- **Found by:** an independent test, clients part.
- **Symptom:** In a run with hosts, a waiting `recv` is paused for over 10 s while a bundle of 3.9 MB arrives. Later bundles expire,
  and a second `recv` with the same machine and run directory replaces it.
- **Cause:** `TCP_USER_TIMEOUT` also ends a connection whose window stays zero. `_copy_messages` in `cluster/remote/daemon.py` then
  sends `EndCall(is_closing=True)`, so the node deactivates the service and no successor tests the receiver's lock.
- **Possible fix:** Treat the timeout as a disconnection, and exempt a peer that answers window probes. Not attempted.
- **Expected failure:** `test_receiver_that_does_not_read_a_large_reply_keeps_its_endpoint` in
  `tests/cluster/test_receiver_reservations.py`.
