# An external bundle that two nodes accepted was delivered twice

- **Cases:** `connectors-tcpcl-resend-at-other-node-delivered-twice`.
- **Found by:** an independent tester of 8896c97, connectors part.
- **Symptom:** A router sent one bundle to two listeners, and `recv` saved two files.
- **Cause:** The bundle's identity was an idempotency key, which only the accepting node has.
- **Fix:** In a run with listeners at several nodes, block 204 carries that hash. The destination
  records it with the handover, and releases a later submission with the same hash without a mailbox
  entry. `recv` on an ended run and `extract` apply the same rule.
- **Failed attempts:** None. The listeners cannot agree among themselves, since they may be hours
  apart.
- **Cost:** 26 bytes per such bundle on each link, and one record at its destination for the rest of
  the run.
- **Test:** `test_bundle_that_two_nodes_accept_is_delivered_once`.
