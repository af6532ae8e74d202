# Bundles expired while a peer's second session took over

- **Found by:** an independent tester of dd7be1a, clients part (`clients4-tcpcl-second-session-expiry`).
- **Symptom:** 12 of 60 bundles expired at the listener, although the peer always had a session.
- **Cause:** The end of the first session deactivated the mailbox, and the second claimed it up to 1 s later.
- **Fix:** A released mailbox is offered to the waiting sessions before it is deactivated.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_bundle_does_not_expire_while_a_second_session_takes_over`.
