# A peer without the key could keep a connection open

- **Cases:** `operator-slow-handshake-never-dropped`.
- **Found by:** an independent test of 8896c97, operator part.
- **Symptom:** One byte every 4 s kept a daemon's thread, or a mirror's process, without end.
- **Cause:** The 10 s applied to each read.
- **Fix:** The route frame and the handshake each have a deadline.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_slow_handshake_is_dropped_at_the_deadline`.
