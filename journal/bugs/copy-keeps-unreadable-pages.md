# A read error during the copy of a replica left zeros in it

- **Found by:** an independent tester of 97fd3c9, clients part (`clients14-mirror-copy-keeps-zeros`).
- **Symptom:** A page was unreadable for some seconds while a mirror was seeded. After the later loss of the node's host, its file was
  lost. If the page was at the mirror during a restore, the node discarded the file at once.
- **Cause:** A copy has zeros for an unreadable page, and only a new session compared the replicas again. A mirror's reply did not
  tell an unreadable piece from a wrong one.
- **Fix:** The replication thread keeps the pieces that either replica lacks. Every 2 s it copies those that the other one can read,
  until they are freed, or readable and wrong in both. The mirror reports unreadable pages, and the node's 30 s of retries cover them.
- **Cost:** A copy hashes its payloads once more. Until the page is readable, such a payload has one replica; blocking the copy
  instead would let one bad sector end the run.
- **Tests:** `test_copy_is_completed_after_a_read_error` and `test_repair_waits_for_an_unreadable_mirror` in
  `tests/emulator/test_mirror_read_errors.py`.
