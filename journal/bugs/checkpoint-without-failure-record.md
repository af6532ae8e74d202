# A checkpoint brought back a regeneration without its failure

- **Found by:** `verification.exact_recovery --stage stop`, seed 951135 (`examples/relay`, real payloads).
- **Symptom:** The audit failed with `delivery.regenerated`, although every byte was delivered.
- **Cause:** Inferred from the ledger, in which one regeneration directly precedes the node's first failure record. A
  checkpoint holds uncommitted rows. It stays valid if the store loses only rows that depend on the host, such as the
  failure record of the process that wrote it. The next process recorded its own failure after those rows.
- **Fix:** A process that continues from a checkpoint records its failure before them. The audit is unchanged.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_failure_precedes_the_regenerations_that_a_checkpoint_has_not_committed`.
