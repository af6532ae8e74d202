# One expedited refusal limited a station to one store per round trip

- **Found by:** sampling a station's storage in the [overloaded `mars-relay` plans](../full-relays.md) (K108).
- **Symptom:** A station whose blocks await repair passed 30 to 230 MB an hour instead of 100 to 400. Three orbiters with a 2 MB station delivered 62 to 108 of 215 MB,
  and lost up to 22% of their expedited bundles.
- **Cause:** Such a station advertises no credit on long links, except while it had an expedited reserve of any size. With credit in force, the senders' bytes in flight left
  none for their next expedited bundles. Their requests renewed the reserve, and each held bundle also stopped the bulk behind it.
- **Fix:** Open blocks leave a reserve of up to 1/8 of the store, so that needs no credit [while most bytes await no repair](station-rules-lose-data.md). Those orbiters delivered 152 to 176 MB with the first form of this rule.
- **Cost:** A refused expedited block is resent without waiting for credit, and may be refused again. On single plans, the worst expedited latency rose by up to 83%, or fell by up to 61%.
- **Tests:** `test_expedited_refusal_does_not_limit_a_station_to_one_store_per_round_trip`, `test_open_blocks_leave_an_expedited_reserve_of_up_to_an_eighth`.
