# A node's restart let a second receiver take the bundles of an open one

- **Cases:** `t-history-restart-releases-endpoint`.
- **Found by:** an independent test, clients part.
- **Symptom:** After a restart, a dropped connection or the run's end, a second receiver got no `EndpointBusyError`. It got again what the first had
  not acknowledged, and the first silently skipped the numbers that the second acknowledged.
- **Cause:** The lock was the connection: `ApplicationPort._owners` existed only in memory, and a `Receiver` accepted acknowledgements of others.
- **Fix:** The store records each mailbox's latest receiver before its first reply, and refuses for good a receiver that has been replaced. An open
  receiver holds a lock on one byte of the run directory, so a successor on its machine knows whether it is alive: it is refused, or starts at once.
  A successor on another machine waits for five idle checks. A receiver of an ended run applies the same rules to the collected store.
- **Rejected designs:** A reservation of 5 s alone delays the successor of every killed `recv`, and an idle receiver still loses its endpoint. An
  exclusive file lock alone does not reach other machines, and never releases a receiver that is alive and unreachable, which
  `test_endpoint_is_released_when_its_receiver_is_unreachable` requires.
- **Limit:** Without a shared machine, a dead receiver and an idle one look alike. The successor then gets the unacknowledged bundles again, and the
  earlier receiver learns it from its next call.
- **Cost:** One sync when a receiver opens, and a second connection if the previous one did not close. A successor on another machine waits up to 6 s
  after a kill or a restart. `Hello`, `EndCall` and `Failure` have further optional fields; the protocol's version stays 3.
- **Test:** `tests/client/test_interrupted_receivers.py`.
- **Regression:** Bundles expired while a successor waited for a reservation, which after a restart may be that of a closed receiver (an
  independent test, `closed-receiver-reserves-endpoint`). Its refused requests now keep them. The wait of up to 6 s remains.
  Test: `test_bundle_does_not_expire_while_a_successor_waits_for_a_reservation`.
