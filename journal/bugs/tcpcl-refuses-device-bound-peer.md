# The TCPCL listener refused a peer whose socket was bound to `lo`

- **Found by:** an independent tester of 3ea0a05, clients part (case
  `clients2-tcpcl-refuses-device-bound-peer`).
- **Symptom:** The listener closed the connection of a peer of the run's own user that had set
  `SO_BINDTODEVICE`.
- **Cause:** The `sock_diag` lookup had the interface index 0, which matches only unbound sockets.
- **Fix:** It has the loopback index, which matches both kinds.
- **Cost:** None.
- **Test:** `test_tcp_peer_may_be_bound_to_the_loopback_interface`
