# A new connection between hosts dropped the frames of a paced run

- **Cases:** `history-reconnection-changes-result-silently`.
- **Found by:** an independent test of 8896c97, history part.
- **Symptom:** After four partitions of 1 s that closed their connections, 779 to 886 of 1,000
  bundles were delivered, and nothing named the failure.
- **Cause:** Frames of a paced run have no sequence numbers and no log. A coordinator dropped those
  that were in flight or emitted while it had no connection.
- **Fix:** A coordinator keeps each such message until its peer acknowledges it. The greeting has
  the peer's count, and the rest is resent. A restarted coordinator gets none, because its nodes
  restart too, which the summary counts.
- **Failed attempts:** None.
- **Cost:** One small record per peer every 20 ms while frames flow, and up to 32 MB of memory.
  Beyond that, senders wait.
- **Test:** The two tests of paced frames in `tests/emulator/test_host_exchange.py`.
