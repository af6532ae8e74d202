# Client connections used up a node's descriptors

- **Cases:** `clients-connections-crash-node`.
- **Found by:** an independent test of 8896c97, clients part.
- **Symptom:** With 1,100 receivers and a limit of 1,024 open files, the node crashed when it
  connected to a neighbor.
- **Cause:** The client socket and the TCPCL listeners accepted until no descriptor was left.
- **Fix:** They close a connection whose descriptor is among the highest that the limit allows,
  which leaves those to the node. The library retries until its timeout, and the node's log gives
  the cause.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_surplus_connections_leave_a_node_its_descriptors`.
