# The column `UTC offset (Mountain)` was ignored

- **Found by:** an independent tester of 46bd1a1, hosts part (`hosts16-offset-title-substring`).
- **Symptom:** Local times beside that column were read as UTC. `Doppler Hertz offset` and `TT-UTC offset` were refused as time zones.
- **Cause:** A title was exempt if it had `tai`, `ut1`, `gps` or `tdb` anywhere, also inside a word.
- **Fix:** It is exempt only if such a time scale, `TT` or `SCLK` is a word that precedes `UTC`. `Hertz` is not `tz`.
- **Cost:** Any other title with `zone offset`, such as `Keep-out zone offset (deg)`, is still refused and needs an edit:
  it cannot be told from `station zone offset`.
- **Test:** `test_other_time_zone_is_refused`, and the accepted titles in the same file, `tests/scenario/test_time_columns.py`.
