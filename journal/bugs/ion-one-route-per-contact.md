# ION did not find the routes that the trials used

- **Found by:** reading ION's route search after a late bundle, then running ION 4.2.0.
- **Symptom:** `tune` exited with 0. If a relay had a short pass and then a long one, ION delivered
  11 of 60; with two such relays, 22 of 60. Beside a slow direct link, a bundle took 185 s against
  a predicted 87 s.
- **Cause:** `computeSpurRoute` starts a spur at the arrival time that the previous search left,
  which is infinite. ION therefore has one route per contact of the first hop, and stops at the first
  usable one. The trials' `sabr` tries all routes.
- **Fix:** A node with one possible next hop gets a routing override, which books nothing: 60 of 60.
  For other nodes, `ion_routes.py` models ION's search, bookings and limbo, and a miss fails the
  command. It predicts the 22 of 60 exactly.
- **Failed attempts:** A model whose routes could return through their first node predicted 11.
  Raising the rates of other nodes' contacts was rejected: a source would overload a small relay.
- **Cost:** Status 3 for plans with several relays that ION cannot route. The model takes about 2 s
  for a Halcyon week.
- **Limit:** The model has only the planned contacts. Of five plans with two relays and loss or an
  outage, each exited with 3 already. On 12 random plans with two relays, ION delivered everything
  on the 10 that exited with 0, and lost data on the other two.
- **Test:** `tests/tuner/test_ion_routes.py`.
