# Another local user could take a listener's bundles (K29)

- **Cases:** `stores-known-k29-other-user-takes-bundles`.
- **Found by:** an independent test of 8896c97, stores part.
- **Symptom:** A process of another user claimed a node ID, and read and acknowledged its bundle.
- **Cause:** A loopback TCP port has no file permissions.
- **Fix:** The listener asks the kernel, through `sock_diag`, who owns the other end, and closes the
  connection unless that is the run's user or root. A socket that is already closed reports user 0,
  and is refused too.
- **Failed attempts:** None.
- **Cost:** A peer that runs as another user needs a relay that runs as the run's user.
- **Test:** `test_connection_of_another_user_is_refused`, `tests/transport/test_peer_users.py`.
