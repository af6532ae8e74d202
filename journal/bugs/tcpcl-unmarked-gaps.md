# A TCPCL peer got zeros for lost green bytes under a valid CRC

- **Cases:** `connectors-tcpcl-lost-green-bytes-unmarked`.
- **Found by:** an independent tester of 8896c97, connectors part.
- **Symptom:** The peer could not tell such a payload from an intact one. An expedited bundle also
  lost its priority.
- **Cause:** The bundle for an external node was built from the payload alone.
- **Fix:** As on an emulated link, block 201 lists the gaps and the payload has no CRC. Block 193
  gives a priority other than normal.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_peer_gets_the_priority_and_the_lost_green_ranges`.
