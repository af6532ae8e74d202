# Open: a mapped title that states UTC is refused as another time system

- **Symptom:** `start=JWST AOS (UTC)` is refused. 0.5.0 read it.
- **Cause:** `_add_zone_statement` takes any word like a zone's abbreviation for a certain statement, even beside UTC.
- **Found by:** an independent test, inputs part.
- **Expected failure:** `test_mapped_title_that_states_utc_is_accepted` in `tests/scenario/test_misread_tables.py`.
