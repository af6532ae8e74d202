# A valid node name was too long for a file name

**Found by** an independent test of 8896c97, inputs part: `inputs-non-ascii-node-name-too-long`.

**Symptom.** A name of 43 Cyrillic letters passed `check`, and every run failed with `File name too long`.

**Cause.** Names are limited in characters, but percent-encoding takes up to 12 bytes for each. Logs, captures, hosts' logs and
temporary files had the same mistake.

**Fix.** `shorten_name` replaces the end of a name that does not fit with a hash. Names that fit are unchanged, so earlier runs open as before.

**Cost.** None.

**Test.** `tests/cluster/test_long_names.py`.
