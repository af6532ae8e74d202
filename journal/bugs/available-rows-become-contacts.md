# Unbooked rows became contacts

- **Found by:** an independent test of aabbd0fe, answers part. Case: `answers-available-rows-become-contacts`.
- **Symptom:** `available` rows beside rows with an empty or tentative status carried data.
- **Cause:** The test for booked rows took the empty status for none.
- **Fix:** They are skipped if any other row is a contact.
- **Test:** `test_available_row_is_skipped_beside_any_contact` in `tests/scenario/test_displayed_values.py`.
