# A scripted crash deactivated a waiting receiver

- **Found by:** an independent tester of a35685f, changes part (`changes13-restart-deactivates-waiting-receiver`).
  It came with the fix in [receiver-from-downtime.md](receiver-from-downtime.md).
- **Symptom:** If the node lagged across an arrival, a crash and the restart, the bundle expired although `recv` was waiting.
- **Cause:** A node that is starting closes the connection of any request. It treated that as the receiver's close, and the
  restart stored the result before the client could reconnect.
- **Fix:** A mailbox that is released while the node is starting stays active for the usual 5 s.
- **Cost:** So does that of a receiver that really closes in that moment.
- **Test:** `test_receiver_that_a_crash_disconnects_is_active_after_the_restart`.
