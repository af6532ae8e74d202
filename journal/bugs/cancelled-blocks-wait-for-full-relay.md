# The bundles of cancelled blocks wait for a full relay (open)

- **Found by:** an independent tester, links part, in a comparison of random plans. Shown in-process only.
- **Symptom:** After a lost pass toward one of two small relays, 1 of 11 normal bundles and 26 of 28 bulk ones arrive.
  dd7be1a delivers 11 and 23, and 0.3.0 delivers 4 and 15. With another order of the nodes, 10 or 11 normal bundles arrive.
- **Cause:** The first relay cancels the lost blocks ([resent-checkpoints-fill-store.md](resent-checkpoints-fill-store.md)), so their
  bundles are routed again. The normal ones are assigned to the second relay, which the sender has already filled with bulk
  and which forwards nothing before the sender's last pass. They stay in that queue, while bulk takes the first relay.
- **Since 4005af5:** The routes differ. All 11 normal bundles arrive, but only 17 bulk ones: 28 in all, against 34. The sender
  forwards no bundle in its last pass to either relay. That was not traced, and may have another cause. The test checks both counts.
- **Not tried:** Why routing does not account for the full relay was not traced. Without the cancellation, 9 normal bundles arrive,
  but the bug that it fixed is worse.
- **Test:** `test_two_small_relays_are_filled_after_a_lost_pass` in `tests/protocol/test_lost_passes.py`, an expected failure.
