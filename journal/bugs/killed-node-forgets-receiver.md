# A killed node forgot a receiver that had connected during its downtime

- **Found by:** an independent tester of a35685f, changes part (`changes13-killed-node-forgets-downtime-receiver`).
- **Symptom:** The new process ran the overdue restart and the expiries before the receiver had reconnected.
- **Cause:** A node that was down kept its new receivers only in memory.
- **Fix:** It adds them to its last commit point and syncs that, without a ledger record.
- **Cost:** One synchronous commit per service that becomes active during a downtime.
- **Test:** `test_receiver_that_connected_during_a_downtime_is_active_from_the_restart`, with `SIGKILL`.
