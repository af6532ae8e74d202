# A daemon closed the mailbox of a paused receiver

- **Found by:** two independent tests, clients and stalls parts: `stalls-paused-receiver-disconnected`, `stalls-stalling-mirror-restarts-copy`.
- **Symptom:** In a run with hosts, a waiting `recv` was paused for over 10 s while a bundle of 3.9 MB arrived. Later bundles expired,
  and a second `recv` could replace it. A mirror whose disk stalled as long started its copy again.
- **Cause:** `set_unacknowledged_timeout` set `TCP_USER_TIMEOUT`, which Linux also applies to a zero window whose probes are answered.
- **Fix:** A wait of `BlockingConnection` reads `TCP_INFO` ten times per timeout. It fails only if the peer's host has been silent for the timeout
  and two retransmissions or probes are unanswered. Clients, mirrors, checkpoint transfers and launchers all use it.
- **Cost:** One `poll` per read or write of those connections. Window probes back off to 120 s, so a machine that is lost after its
  receiver has been paused for minutes during a large reply is noticed after up to 4 minutes.
- **Test:** `tests/transport/test_unacknowledged_timeout.py`, `tests/cluster/test_receiver_reservations.py`.
