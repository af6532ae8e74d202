# On several hosts, a node that restarted while the run lagged sent nothing for the whole lag

- **Case:** `clients-restarted-node-silent-for-lag`, from an independent test of aabbd0fe, clients part.
- **Symptom:** 79 of 112 bundles stayed undelivered, all created after the restart.
- **Cause:** At the start of a round, the coordinator recorded each node's own next event time as its promised time. For an idle node that follows the
  wall clock. The other hosts rely only on the bound that they derive from the complete round, which includes the frames that may still reach the node.
- **Fix:** The coordinator records that bound when the round is complete, and the event times only if it lacks another host's message. Two rules close
  the interval between a round's start and its completion. A restarted node reads its promised time only once the rounds that began before its first
  grant are complete. A host that has sent a `Hello` raises no bound from that peer's earlier rounds.
- **Cost:** A restarted node waits for one round, and so for every other coordinator, before it serves clients.
- **Tests:** The last two of `tests/emulator/test_host_exchange.py`.
