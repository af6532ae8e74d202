# `links` passed with datagrams that it never handled

- **Found by:** an independent test of 8896c97, connectors part
  (`connectors-links-stop-hides-datagrams`).
- **Symptom:** A relay that was paused over its end forwarded 0 of 100, and passed.
- **Cause:** It left its loop without reading the sockets, and called overdue datagrams `in_flight`.
- **Fix:** It first handles all that was received or due by the end, so the audit sees the delays.
- **Cost:** None.
- **Test:** `tests/links/test_relay.py`, `test_relay_that_is_behind_at_its_end_fails_the_audit`.
