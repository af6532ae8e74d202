# A killed node of a paced run loses a light time of traffic

- **Status:** Open. No promise is broken: the previous hop keeps custody, and the verdict states what was not delivered and counts the restarts.
- **Symptom:** A relay has one 1,000 s pass with 600 s of delay, and data for all of it. All nodes were killed about 630 s into the pass, and restarted at once.
  Nothing that had left before the kill arrived, and 43 of 140 MB stayed undelivered. Without the kill, everything arrives.
- **Cause:** A frame reaches its receiver's process when it is transmitted, and waits in that memory until its arrival time. A scripted crash keeps these frames,
  as a real link would. An unscripted one cannot. The restarted sender used the rest of the pass, so the protocols lost no further airtime.
- **Wrong answer, fixed:** `explain` did not mention the receiver's restart, and on a lossy link said "the link lost segments". It now names the restart for each
  transmission in the gap in receptions around it. The report also says if a replay without the restarts delivers everything.
- **Possible fix, not built:** Each sender keeps its frames until their arrival time, and repeats them to a restarted receiver. If both are killed, as in
  a failover, the frames would have to be on disk.
- **Test:** `tests/cluster/test_frames_in_flight.py`, with an expected failure.
