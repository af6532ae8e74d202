# Restoring stated limits shrank a store

- **Cases:** `answers-settings-toml-shrinks-store`.
- **Found by:** an independent test of 8896c97, answers part.
- **Symptom:** `settings.toml` took a store from 10 MB to 4 MB, and the proof used that size. It
  also lengthened the stated lifetime of some listed rows.
- **Cause:** A pattern was removed if it reduced any one name, and a listed class got its longest
  lifetime.
- **Fix:** Overrides are removed only if no value falls or exceeds the stated one. Otherwise the
  reduced names get their stated values, and a class its shortest lifetime.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/tuner/test_verdicts.py`.
