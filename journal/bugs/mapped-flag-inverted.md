# A mapped cancellation flag was inverted

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-mapped-flag-inverted`.
- **Symptom:** `status=Cancelled (Y/N)` kept exactly the cancelled passes.
- **Cause:** Under any title but a few, `yes` meant a contact.
- **Fix:** The title's words are classified like a status. If they say neither, yes and no are refused.
- **Test:** `test_mapped_flag_follows_its_title` in `tests/scenario/test_displayed_values.py`.
