# A killed node of a paced run lost a light time of traffic

- **Symptom:** A relay has one 1,000 s pass with 600 s of delay, and data for all of it. All nodes were killed about 630 s into the pass, and restarted at once.
  Nothing that had left before the kill arrived, and 43 of 140 MB stayed undelivered. Without the kill, everything arrives. Custody held.
- **Cause:** A frame reaches its receiver's process when it is transmitted, and waited in that memory until its arrival time. A restarted sender also
  resent every unconfirmed bundle, and so spent a round trip of airtime on duplicates.
- **Fix:** The sender's store keeps its frames and transfers, and a restarted receiver asks for the frames. [The design](../frames-in-flight.md) has
  the options and figures, and [one case](open-resend-after-lazy-release.md) remains.
- **Wrong answer, fixed earlier:** `explain` did not mention the receiver's restart, and on a lossy link said "the link lost segments". It names the restart for each
  transmission in the gap in receptions around it. The report also says if a replay without the restarts delivers everything.
- **Tests:** `tests/cluster/test_frames_in_flight.py` and `tests/emulator/test_frame_history.py`.
