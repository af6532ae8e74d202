# A dropped connection let bundles expire in front of a waiting receiver

- **Cases:** `t-history-lost-lease-expires-waiting-bundles`, and the killed daemon of K129.
- **Found by:** an independent test, clients part.
- **Symptom:** A host was paused for more than half of `failover_timeout`, and less than all of it. No process restarted, yet 38 to 128 of 300 bundles
  expired at their destination while their receiver was in a call.
- **Cause:** A daemon without a lease closes its clients' connections. The node took that for a closed receiver, and deactivated the service without
  the 5 s. It then ran the expiries of the whole pause.
- **Fix:** Only an `EndCall` with `is_closing` deactivates a service at once. The receiver sends it, or the daemon for an unreachable one. A lapse of the
  lease can last 15 s, so the 5 s alone would not suffice: a daemon rewrites a heartbeat file while it admits clients, and a node counts an idle check
  only if that file has changed. This also covers a paused or killed daemon.
- **Cost:** The bundles of a killed receiver cannot expire for up to 6 s more, and none of an active receiver while its host has no daemon.
- **Test:** `test_bundle_does_not_expire_just_after_the_connection_is_dropped` in `tests/client/test_interrupted_receivers.py`, and
  `test_bundle_does_not_expire_while_the_daemon_cannot_relay_its_receiver` in `tests/cluster/test_transfer_failover.py`.
