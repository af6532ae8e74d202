# `links --export` opened HDTN's ports on every interface

- **Found by:** an independent test of 8896c97, connectors part
  (`connectors-hdtn-nodes-listen-on-all-interfaces`).
- **Symptom:** Nine unauthenticated sockets on 0.0.0.0.
- **Cause:** HDTN's configuration has no listening address, and the start script shared the
  machine's network.
- **Fix:** The script runs in a new network namespace. A helper there creates the relay's sockets
  and passes them out, so the relay needs no privilege. The manual's commands use a namespace too.
  With HDTN f92cec5c, no port is visible outside.
- **Cost:** No outside program can join an export's nodes under `links`. Exports no longer compete
  for their fixed ports.
- **Test:** `tests/links/test_start_script.py`,
  `test_hdtn_has_only_a_loopback_interface_of_its_own`.
