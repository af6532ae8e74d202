# A late request on an abandoned connection took effect

- **Cases:** `history-late-request-submits-twice`, `stores-late-request-delivers-refused`,
  `stores-late-receive-frees-endpoint`.
- **Found by:** an independent test of 8896c97, history and stores parts.
- **Symptom:** Behind a proxy that delayed a request, one `submit` was delivered twice, a refused
  submission was delivered, and two receivers got one endpoint.
- **Cause:** The library repeated the request on a new connection, while the node still served the
  old one.
- **Fix:** The greeting has a client ID and a connection number. The node closes that client's
  earlier connection before it answers, and moves its mailbox to the new one. A client sends no
  request before the answer, so the node needs no record of closed connections.
- **Failed attempts:** None. Keeping generated keys longer would have prevented only the duplicate.
- **Cost:** None.
- **Test:** `test_late_request_on_an_abandoned_connection_has_no_effect`,
  `test_late_greeting_does_not_end_a_later_connection`.
