# A connected receiver counted as inactive

- **Found by:** an independent tester of 3ea0a05, clients part (case
  `clients2-reconnected-receiver-inactive`).
- **Symptom:** A bundle expired at its destination after its receiver had reconnected with an
  acknowledgement, or while the receiver was paused in the last second of a call (case
  `clients2-paused-poller-inactive`).
- **Cause:** Only a `Receive` request said whether its receiver would stay active, and it could not
  know when its call would return.
- **Fix:** Every request makes the receiver active. A receiver that has never waited without a
  timeout sends `EndCall` when a call returns. `Receive.repetition` is gone.
- **Cost:** One more message, without a reply, per call of such a receiver.
- **Test:** `test_receiver_that_reconnects_with_an_acknowledgement_stays_active`,
  `test_receiver_that_is_paused_in_a_short_call_stays_active`
