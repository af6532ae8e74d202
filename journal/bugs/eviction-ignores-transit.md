# An eviction stored bundles at a node without transit

- **Found by:** an independent test of 8896c97, protocol and history parts. Cases:
  `protocol-eviction-ignores-transit`, `history-eviction-ignores-transit`.
- **Symptom:** A lander with `transit = false` stored and forwarded an orbiter's fragments, and the audit
  passed.
- **Cause:** `Evictor._list_evictable` tested the link mask, the priority and the capacity of a neighbor, but
  not `transit`. No audit check read it.
- **Fix:** Such a neighbor is offered only bundles of which it is the source or the destination. The new check
  `custody.transit` compares every received `STORE` with the scenario.
- **Cost:** A deadlock that only such a neighbor could resolve remains until a bundle expires.
- **Test:** `tests/protocol/test_transit.py`, and the defect `evict_to_any_neighbor`.
