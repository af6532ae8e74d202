# A full host blocks a failover that needs its replica

- **Found by:** an independent tester of the replica model, on five loopback daemons.
- **Symptom:** One host was lost while another had a full disk. The other three were a majority, but chose an epoch with the full host, and no node ran until it had space.
- **Cause:** A failover checked the disk space only of returning hosts. Every host of an epoch must write its assignment before any node starts.
- **Fix:** A failover first tries without the hosts that lack space. They rejoin once they have it.
- **Open:** If the lost host had a store, and the full one still has one of its two member mirrors, the others have no read quorum. The epoch then
  includes the full host, and waits for space; nothing is lost. A node drops a full mirror only after it has failed to sync for `failover_timeout`.
  A fix needs a node to read from a host outside its epoch, or space that is reserved for control files.
- **Test:** `tests/cluster/test_full_host.py`; the second test is the expected failure.
