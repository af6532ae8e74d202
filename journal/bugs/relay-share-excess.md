# Bundles beyond their source's share of a relay keep out another source's bundles

- **Found by:** an independent test of the changes after dd7be1a, routing part. No release has the bug. Case:
  `routing6-relay-share-excess-delivers-less`.
- **Symptom:** Two sources overload a 120 kB relay. 9 bundles arrive, against 30 at dd7be1a, and 27% fewer bytes.
- **Cause:** Since ef0a76b, bundles without another route [may exceed their node's share](relay-share-strands-backlog.md) of a relay.
  The first source then fills it before the other's pass.
- **Fix:** They exceed the share only if the forecast has no other node's traffic at the route's relays. Otherwise the limit of dd7be1a applies.
- **Cost:** Of 374 random plans with small relays and faults, 17 change. Two regain over 12% (122 to 183 bundles, and 2 to 6).
  Eight lose a gain of ef0a76b (at most 14% of the bytes), three lose one bundle, and four gain one or two.
  Clients' bundles are in no forecast, so a source can still fill a relay ahead of another node's client.
- **Test:** `tests/protocol/test_shared_relay.py`.
- **Later:** The offers beyond a share are [deleted](../whole-products.md#ablation). A node books all of a relay that no other node's forecast traffic uses.
