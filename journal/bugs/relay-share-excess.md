# Bundles beyond their source's share of a relay keep out another source's bundles

- **Found by:** an independent test of the changes after dd7be1a, routing part. No release has the bug. Case:
  `routing6-relay-share-excess-delivers-less`.
- **Symptom:** Two sources overload a 120 kB relay. 9 bundles arrive, against 30 at dd7be1a, and 27% fewer bytes.
- **Cause:** Since ef0a76b, bundles without another route [may exceed their node's share](relay-share-strands-backlog.md) of a relay.
  The first source then fills it before the other's pass.
- **Test:** `tests/protocol/test_shared_relay.py`.
