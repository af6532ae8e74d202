# Open: one host's failed, blocked or read-only disk blocks the others

Found by an independent test of aabbd0fe, stalls part. No fix has been attempted.

## `stalls-failed-disk-prevents-failover`

- **Symptom:** A host whose disk returns EIO is not failed over while its daemon lives.
- **Cause:** `Failover._watch_hosts` suppresses the error of `read_state`, so the heartbeats keep advertising the last state.
- **Expected failure:** `test_host_with_a_failed_disk_stops_advertising_its_epoch` in `tests/cluster/test_open_fault_bugs.py`.

## `stalls-blocked-voter-stops-clock`, `stalls-blocked-voter-prevents-failover`

- **Symptom:** While one voter's file system is frozen, `control` hangs with the clock stopped, and no other host is failed over.
- **Cause:** `Voters._send_requests` waits for all voters, and a daemon's keepalives restart the timeout of a request. A failover's
  `GetStatus` and `CheckRejoin` wait likewise.
- **Expected failure:** `test_majority_of_the_voters_does_not_wait_for_a_blocked_one` in `tests/cluster/test_open_fault_bugs.py`. It covers
  the survey with which both begin.

## `stalls-blocked-voter-hangs-stop`

- **Symptom:** The same fault makes `stop` hang in the state `auditing`.
- **Cause:** `Monitor._transfer_results` tolerates the errors of a host without replicas, but has no deadline for it.
- **Expected failure:** `test_collection_does_not_wait_for_a_blocked_host_that_only_votes` in `tests/cluster/test_open_fault_bugs.py`.

## `stalls-read-only-voter-prevents-failover`

- **Symptom:** While one voter's disk is read-only, every failover attempt fails with EROFS.
- **Cause:** `CheckRejoin` tests only the free space, so every proposed epoch includes that host.
- **Expected failure:** `test_host_with_a_read_only_disk_cannot_join_an_epoch` in `tests/cluster/test_open_fault_bugs.py`.
