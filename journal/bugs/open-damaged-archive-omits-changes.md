# Open: an archive whose first ledger file is damaged is read without its commands

- **Symptom:** `control export` and `whatif` exit with 0, and omit all of the rehearsal's changes without a warning.
- **Cause:** `read_run_commands` takes a damaged or missing ledger file for one without commands, and leaves the report to an audit that
  these commands do not run.
- **Found by:** an independent test, core part.
- **Expected failure:** `test_export_refuses_an_archive_whose_first_ledger_file_is_damaged` in `tests/cluster/test_damaged_archives.py`.
