# Two listeners of a node gave bundles to the wrong peer

- **Cases:** `clients-tcpcl-two-listeners-misdeliver`.
- **Found by:** an independent test of 8896c97, clients part.
- **Symptom:** `ipn:200` received and acknowledged a bundle for `ipn:201`.
- **Cause:** Mailboxes were numbered per listener, so the n-th peers of a node's listeners shared
  one.
- **Fix:** They are numbered per node. A store of an earlier release may still have a shared
  mailbox, so a node with several listeners checks each bundle's destination before the transfer,
  and moves it to its own peer's mailbox.
  At first that needed a session of the mailbox's present owner. Now a peer's session also examines the mailbox that it
  shared, each waiting bundle once, and offers it at its own peer's service without handing it over.
  An independent tester of a35685f, clients part, found that those of an absent peer were still handed over at their expiry, and
  then waited behind the owner's entries (`clients13-shared-mailbox-blocks-second-peer`). The owner's session now examines the
  mailbox too, and all its entries are sorted, not only the first.
- **Failed attempts:** Letting other sessions read that mailbox was examined, not built: reading hands a
  bundle over, so those of the absent peer would no longer expire. A prototype that scanned the whole mailbox each
  second raised the node's longest reply from 13 to 78 ms with 20,000 waiting bundles.
- **Cost:** Such a node decodes each outbound bundle's destination. While a peer has a session, it
  reads the first fragment of each external bundle in that peer's former mailbox once more. Not measured.
- **Test:** `tests/client/test_tcpcl_listeners.py`: `test_two_listeners_of_a_node_have_separate_mailboxes`, and
  the tests with `shared_mailbox` in their names.
