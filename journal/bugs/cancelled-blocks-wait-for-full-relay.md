# The bundles of cancelled blocks wait for a full relay (open)

- **Found by:** an independent tester, links part, in a comparison of random plans. Shown in-process only.
- **Symptom:** After a lost pass toward one of two small relays, 1 of 11 normal bundles and 26 of 28 bulk ones arrive.
  dd7be1a delivers 11 and 23, and 0.3.0 delivers 4 and 15. With another order of the nodes, 10 or 11 normal bundles arrive.
- **Cause:** The first relay cancels the lost blocks ([resent-checkpoints-fill-store.md](resent-checkpoints-fill-store.md)), so their
  bundles are routed again. The normal ones are assigned to the second relay, which the sender has already filled with bulk
  and which forwards nothing before the sender's last pass. They stay in that queue, while bulk takes the first relay.
- **Since 4005af5:** All 11 normal bundles arrive, but only 17 bulk ones: 28 in all, against 34. Routing is not the cause. The first relay
  keeps a share for the normal bundles, which the forecast routes through it, and cannot know that they took the other relay. Beside an unused share,
  bulk [may fill only half of the store](../storage-rule.md). The sender learns that after its second pass. Its request raises the bulk's
  share in the third, but the answer arrives when that last pass has ended.
- **Since [one planning rule](../one-planner.md):** The plan gets quotas, and again delivers 1 normal bundle and 26 bulk ones, which was not traced anew.
  With `routing.planner=none`, 11 and 17 arrive.
- **Failed attempts:**
  - Sending without credit in the last pass: the relay declines the bundles, and 27 arrive.
  - Letting a class exceed half of the store with storage that is in no share: 32 arrive. But of 150 similar plans, 30 then deliver fewer normal
    bundles (at worst 4 against 10) and 15 more, because bulk has filled the relay, while the total rises by only 0.4%.
- **Test:** `test_two_small_relays_are_filled_after_a_lost_pass` in `tests/protocol/test_lost_passes.py`, an expected failure.
