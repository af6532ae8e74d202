# Open: a node's restart lets a second receiver take the bundles of an open one

- **Symptom:** After a restart, a second receiver gets no `EndpointBusyError`. It gets again what the first has not acknowledged, and the first
  silently skips the numbers that the second acknowledges.
- **Cause:** `ApplicationPort._owners` exists only in memory, and a `Receiver` accepts acknowledgements that it did not make.
- **Found by:** an independent test, clients part.
- **Expected failure:** `test_second_receiver_does_not_silently_take_bundles_after_a_restart` in `tests/client/test_interrupted_receivers.py`.
