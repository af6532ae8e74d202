# The manual's ION commands failed under a symbolic link

- **Found by:** an independent test of 8896c97, connectors part
  (`connectors-ion-commands-fail-under-symlink`).
- **Symptom:** No receiver started.
- **Cause:** ION compares the physical path with the text of `$PWD`.
- **Fix:** The manual uses `$(pwd -P)`.
- **Cost:** None.
- **Test:** `tests/links/test_start_script.py`,
  `test_documented_ion_commands_work_under_a_symbolic_link`.
