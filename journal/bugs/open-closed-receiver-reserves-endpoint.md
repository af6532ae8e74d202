# Open: after a restart, bundles expire while an endpoint is reserved for a closed receiver

- **Found by:** an independent test, clients part. Release 0.5.0 delivers these bundles.
- **Symptom:** A receiver closes, and its node restarts later. A receiver on another machine then waits 6 s in `open_receiver`, and
  bundles expire meanwhile.
- **Cause:** `ApplicationPort` records a close only in memory, so a new process reserves every mailbox that has had a receiver.
  `lock_mailbox` does not activate the service for a successor that it refuses.
- **Possible fix:** Activate the service when a reservation is the reason for the refusal, and store the close. Not attempted.
- **Expected failure:** `test_bundle_does_not_expire_before_the_successor_of_a_closed_receiver` in
  `tests/cluster/test_receiver_reservations.py`.
