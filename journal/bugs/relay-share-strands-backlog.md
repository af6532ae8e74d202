# A slow route for a few bundles kept the others from a relay with space

- **Found by:** a developer, tracing why two finely fragmented files cost 50 of 150 deliveries in a
  plan of an independent tester of ab4fc20. Flows had it too, with equal bundles.
- **Symptom:** A 20 MB relay took 10 MB of a 15 MB backlog in its only pass. Without the small
  direct passes, it took everything.
- **Cause:** A node books at most half of a relay's storage. Only a queue's head could exceed that,
  if it had no other route, and here the head was waiting for a direct pass.
- **Fix:** Bundles that are left without a route get the idle airtime of the first route that lacked
  only relay storage, unless [other sources use the relay](relay-share-excess.md).
- **Failed attempts:** Offering them the earliest unloaded route chose the direct link again.
- **Cost:** Four of 1,015 random plans deliver less than with dd7be1a. In two, the relay's onward
  passes were then lost without notice. In one, normal data that could not complete took the storage
  of bulk data. In one, a repair missed the last pass.
- **Test:** The last two tests of `tests/protocol/test_spanning_routes.py`.
- **Later:** The offers beyond a share are [deleted](../whole-products.md#ablation). A node books all of a relay that no other node's forecast traffic uses.
