# An export dropped the settings of `[[changes]]` silently

- **Found by:** a lead of an independent test of aabbd0fe, answers part.
- **Symptom:** Neither the export nor the report had a setting that a change assigns.
- **Cause:** The restricted scenario has no changes, and the note on overrides was computed from it.
- **Fix:** The export's losses name each key. The verdict was right: the trials keep the first settings, as the export does, and a change can assign
  no lifetime or budget.
- **Test:** `tests/tuner/test_export_delivery.py::test_export_names_the_settings_of_changes`.
