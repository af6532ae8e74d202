# A mirror's full disk was reported as "Connection timed out"

- **Found by:** An independent tester, hosts part: `hosts6-stop-never-ends-on-failing-mirror`.
- **Symptom:** When a mirror's disk filled during a copy, `status` and the log blamed the connection, and the node
  retried without end. The run should fail after 60 s and name the disk.
- **Cause:** The session waited 60 s for space and read nothing. The node's send timed out after 10 s, so the
  session's error had no receiver.
- **Fix:** A session waits 2.5 s and then sends the error. The node retries, and fails the run once all sessions have
  ended that way for 60 s.
- **Cost:** A mirror that is full for over 2.5 s verifies its replica again at each retry.
- **Test:** `tests/emulator/test_mirror.py`, `test_full_disk_during_a_copy_to_the_mirror_is_named`.
