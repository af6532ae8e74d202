# A client gave its payload to another user's socket

- **Cases:** `operator-client-trusts-foreign-socket`.
- **Found by:** an independent test of 8896c97, operator part.
- **Symptom:** After a reboot, another user created the run's directory in `/dev/shm`, and received
  what `send` submitted.
- **Cause:** Only supervisors checked the directory's owner.
- **Fix:** A client checks the listener's user with `SO_PEERCRED`. The daemon checks the directory
  before it forwards a connection, and the status table and failure record of a foreign directory
  are ignored.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_socket_of_another_user_gets_no_request`,
  `test_status_table_of_another_user_is_ignored`.
