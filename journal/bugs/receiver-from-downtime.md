# A receiver that connected during a downtime was inactive after it

- **Found by:** an independent tester of 4ee862d, clients part (`clients8-receiver-from-downtime-inactive`).
- **Symptom:** If the node lagged at its restart, up to 26 bundles expired at their destination although a receiver or
  a TCPCL session was waiting.
- **Cause:** A node that is down records nothing. It recorded the receiver only after a whole step of up to 32 events.
- **Fix:** The restart ends its step, and the node then records its active receivers.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `test_receiver_that_connected_during_a_downtime_is_active_from_the_restart`.
