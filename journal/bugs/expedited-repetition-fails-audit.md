# The repetition of a resent expedited block failed the audit

- **Found by:** an independent tester of 935ed11, protocol part. Case: `protocol3-expedited-repetition-fails-audit`.
- **Symptom:** A run without faults failed `priority.before_repair`, after a full relay declined expedited
  bundles and its return contact ended. 0.3.0 passes.
- **Cause:** Repetitions are scheduled as bulk, but were recorded with the block's former priority. The audit
  took them for expedited repairs that bulk had overtaken.
- **Fix:** Repetitions carry the bulk priority that they are scheduled with. The audit is unchanged.
- **Cost:** A receiver that missed the whole first transmission sees the block as bulk.
- **Test:** `test_repetition_of_a_resent_expedited_block_passes_the_audit` in `tests/protocol/test_one_way_links.py`.
