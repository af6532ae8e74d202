# A run passed with a truncated ledger, or could not resume with damaged evidence

- **Found by:** An independent test of 8896c97, recovery part:
  `recovery-run-passes-with-truncated-ledger`, `recovery-damaged-evidence-crashes-resume`.
- **Symptom:** `resume` passed a run whose collected ledger was truncated, and the host deleted the
  intact one. A damaged file in `ledger/evidence/` ended every `resume` with a traceback.
- **Cause:** The launcher's audit read only the hosts' evidence files, and handled damage only in their
  footers.
- **Fix:** The checksums of all ledgers and held files are verified after the collection, at a `resume`,
  and before the deletion; damaged results are collected again. The audit uses evidence only beside
  intact ledgers, and falls back to the ledgers if any frame is damaged.
- **Failed attempts:** None.
- **Cost:** The ledgers are hashed two or three times, and held payloads once or twice.
- **Test:** `tests/cluster/test_collection.py`:
  `test_ledger_that_is_truncated_before_the_audit_is_collected_again`,
  `test_damaged_evidence_is_replaced_by_an_audit_of_the_ledgers`.
