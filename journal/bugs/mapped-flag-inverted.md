# A mapped cancellation flag was inverted

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-mapped-flag-inverted`.
- **Symptom:** `status=Cancelled (Y/N)` kept exactly the cancelled passes.
- **Cause:** Under any title but a few, `yes` meant a contact.
- **Fix:** The title's words are classified like a status. If they say neither or both, yes and no are refused.
- **Failed attempt:** Any negative word decided, which inverted `Down-link booked` (an independent test, `mapped-flag-word-inverts`).
- **Test:** `test_mapped_flag_follows_its_title` in `tests/scenario/test_displayed_values.py`.
