# `recv` repeated bundles after a file in `RUN/acknowledged/` was deleted

- **Found by:** An independent test of aabbd0fe, stores part: `stores-deleted-acknowledgement-file`, which is K41.
- **Symptom:** `recv` and `extract` saved all five files again, and exited with 0.
- **Cause:** A missing file meant that nothing was acknowledged.
- **Fix:** `control/acknowledged.json` lists each file before its first acknowledgement, so a missing one is damage, even if the whole directory is
  gone. The remedy is to write a number. Creating all files at the audit was rejected: it would read every store, and would not protect earlier runs.
- **Failed attempts:** None.
- **Cost:** One more synced write when a mailbox of an ended run is first opened.
- **Test:** `test_missing_acknowledgement_file_is_named` in `tests/client/test_ended_stores.py`.
