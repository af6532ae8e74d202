# `control export` advised an option that it lacked

- **Found by:** an independent test of aabbd0fe, clients part. Case: `clients-export-advises-missing-force`.
- **Symptom:** A second export could not replace the first.
- **Cause:** The message is shared with `init`, `generate` and `convert`.
- **Fix:** `control` has `--force`.
- **Test:** `test_ledger_and_input_of_a_rehearsal_have_its_commands` in `tests/cluster/test_apply.py`.
