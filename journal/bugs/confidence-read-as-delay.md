# An ION confidence was read as a delay (K34)

- **Found by:** an independent test of 8896c97, replay part
  (`replay-known-k34-confidence-read-as-delay`).
- **Symptom:** A plan without ranges had delays of 1 s, despite `--delay`.
- **Cause:** Every file whose contacts had six fields was read as pyCGR's.
- **Fix:** If no value exceeds 1, the file is refused unless `--format` decides.
- **Cost:** A pyCGR plan whose delays are all at most 1 s needs `--format pycgr`.
- **Test:** `tests/scenario/test_ineffective_input.py`,
  `test_sixth_field_that_may_be_a_confidence_is_refused`.
