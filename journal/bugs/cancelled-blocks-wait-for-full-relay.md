# The bundles of cancelled blocks wait for a full relay (open)

- **Found by:** an independent tester, links part, in a comparison of random plans. Shown in-process only.
- **Symptom:** After a lost pass toward one of two small relays, 1 of 11 normal bundles and 26 of 28 bulk ones arrive.
  dd7be1a delivers 11 and 23, and 0.3.0 delivers 4 and 15. With another order of the nodes, 10 or 11 normal bundles arrive.
- **Cause:** The first relay cancels the lost blocks ([resent-checkpoints-fill-store.md](resent-checkpoints-fill-store.md)), so their
  bundles are routed again. The normal ones are assigned to the second relay, which the sender has already filled with bulk
  and which forwards nothing before the sender's last pass. They stay in that queue, while bulk takes the first relay.
- **Not tried:** Why routing does not account for the full relay was not traced. Without the cancellation, 9 normal bundles arrive,
  but the bug that it fixed is worse.
- **Test:** `test_cancelled_blocks_are_not_routed_to_a_full_relay` in `tests/protocol/test_lost_passes.py`, an expected failure.
