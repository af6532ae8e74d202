# A service without a band doubled a downlink

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-schedule-service-without-band`.
- **Symptom:** One track gave two parallel links.
- **Cause:** Each spelling of `frequencyBand` gave a contact.
- **Fix:** A service without a band adds none beside one with a band, and case does not matter.
- **Test:** `test_service_without_a_band_adds_no_link` in `tests/scenario/test_displayed_values.py`.
