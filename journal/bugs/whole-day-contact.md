# A contact from 00:00 to 24:00 vanished

- **Found by:** an independent test of 8896c97, inputs part (`inputs-whole-day-contact-dropped`).
- **Symptom:** The contact lasted 0 s and was omitted in silence; 0 of 10 bundles arrived.
- **Cause:** The duration was taken modulo one day, and nothing reported contacts of zero length.
- **Fix:** An end from 24:00 on counts from the start's midnight. Equal times of day are refused,
  since they mean no time or a whole day. Any other contact of zero length causes a warning.
- **Cost:** Both CCSDS reference scenarios have one empty actual contact, and now warn of it.
- **Test:** `tests/scenario/test_time_columns.py`, `test_contact_may_last_a_whole_day` and the two
  after it.
