# Open: a dropped connection lets bundles expire in front of a waiting receiver

- **Symptom:** A host is paused for more than half of `failover_timeout`, and less than all of it. No process restarts, yet 38 to 128 of 300 bundles
  expire at their destination while their receiver is in a call.
- **Cause:** A daemon without a lease closes its clients' connections. `ApplicationPort.release_mailboxes` takes that for a closed receiver, and
  deactivates the service without the 5 s. The lagging node then runs the expiries of the whole pause.
- **Found by:** an independent test, clients part.
- **Expected failure:** `test_bundle_does_not_expire_just_after_the_connection_is_dropped` in `tests/client/test_interrupted_receivers.py`.
