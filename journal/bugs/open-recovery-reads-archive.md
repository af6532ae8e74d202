# Open: opening a store or mirror reads its whole ledger archive

- **Found by:** a profile of a host's recovery ([recovery-scans](../recovery-scans.md)).
- **Symptom:** The restart of a node, and of its mirrors, takes longer the longer the run has lasted. A store with 2 MB of archived rows reads all of them; one with 0.2 MB reads 0.2 MB.
- **Cause:** A replica verifies the checksum of every archived chunk when it is opened (`store/replica.py`), and a node also verifies its client payloads.
- **Attempt:** None for the archive; the scans of the logs were fixed. This verification is what lets a mirror replace a damaged archive before the node serves. Deferring it
  needs a verifier in the background, and a repair of a store that is in use.
- **Expected failure:** `test_recovery_reads_do_not_grow_with_the_ledger_archive` in `tests/store/test_open_scaling_bugs.py`.
