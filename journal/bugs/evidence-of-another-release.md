# The audit joined the evidence files of an earlier release

- **Cases:** `operator-upgrade-during-audit-crashes`.
- **Found by:** an independent tester of 8896c97, operator part.
- **Symptom:** A run of 0.2.0 whose launcher had died during the audit failed every `resume` with a
  `KeyError`.
- **Cause:** The files in `ledger/evidence` had no version.
- **Fix:** Each names its release. With any other, the audit reads the ledgers instead.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_evidence_of_another_release_is_not_used`.
