# Killing the builder of a `control apply` restarted all nodes of its host

- **Case:** `stalls-killed-builder-kills-nodes`, from an independent test of aabbd0fe, stalls part.
- **Cause:** `ChangedInputs.run_builder` raised `InputError` for any failure, which ended the coordinator, or a starting node.
- **Fix:** It starts a builder that has died of a signal again, up to five times in all.
- **Test:** `tests/emulator/test_killed_builder.py`.
