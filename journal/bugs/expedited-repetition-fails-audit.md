# The repetition of a resent expedited block failed the audit

- **Found by:** an independent tester of 935ed11, protocol part. Case: `protocol3-expedited-repetition-fails-audit`.
- **Symptom:** A run without faults failed `priority.before_repair`, after a full relay declined expedited
  bundles and its return contact ended. 0.3.0 passes.
- **Cause:** Repetitions are scheduled as bulk, but were recorded with the block's former priority. The audit
  took them for expedited repairs that bulk had overtaken.
- **Fix:** Repetitions carry at most normal priority. The audit is unchanged.
- **Failed attempts:** With bulk priority on every repetition, a relay with a small store delivered half as much
  normal data in one scenario.
- **Cost:** A receiver that has no session for an expedited block admits its repetition as normal.
- **Test:** `test_repetition_of_a_resent_expedited_block_passes_the_audit` in `tests/protocol/test_one_way_links.py`.
