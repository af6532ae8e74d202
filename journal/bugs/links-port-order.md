# `links` reordered the ports of one hop

- **Found by:** an independent test of 8896c97, connectors part
  (`connectors-links-shared-hop-order`).
- **Symptom:** Datagrams arrived as 0, 60, 1, 61, and earlier ones were dropped for later ones.
- **Cause:** It read one datagram from each ready socket in turn.
- **Fix:** It holds the next datagram of each socket, and transmits the one with the earliest kernel
  timestamp.
- **Cost:** A dictionary operation per datagram; not measured.
- **Test:** `tests/links/test_relay.py`, `test_ports_of_one_hop_keep_the_order_of_arrival`.
