# Two listeners of a node gave bundles to the wrong peer

- **Cases:** `clients-tcpcl-two-listeners-misdeliver`.
- **Found by:** an independent test of 8896c97, clients part.
- **Symptom:** `ipn:200` received and acknowledged a bundle for `ipn:201`.
- **Cause:** Mailboxes were numbered per listener, so the n-th peers of a node's listeners shared
  one.
- **Fix:** They are numbered per node. A store of an earlier release may still have a shared
  mailbox, so a node with several listeners checks each bundle's destination before the transfer,
  and moves it to its own peer's mailbox.
- **Still open:** Such a bundle moves only once the mailbox's present owner has a session. Until then it
  stays in custody, and can expire with a report.
- **Failed attempts:** Letting other sessions read that mailbox was examined, not built: reading hands a
  bundle over, so those of the absent peer would no longer expire.
  A session can instead scan the mailbox each second, read the destination from each first fragment, and take only
  its own bundles. A prototype passed the test, and was not adopted: it adds about 110 lines in five modules,
  and nothing marks a bundle as an earlier release's, so new runs with two listeners scan too. With 20,000 bundles for the
  absent peer, the node's longest reply took 78 ms instead of 13 ms (uncompiled, one run).
- **Cost:** Such a node decodes each outbound bundle.
- **Test:** `test_two_listeners_of_a_node_have_separate_mailboxes`,
  `test_bundle_in_the_shared_mailbox_of_an_earlier_release_reaches_its_own_peer`.
  `test_bundle_in_the_shared_mailbox_needs_no_session_of_the_other_peer` is an expected failure.
