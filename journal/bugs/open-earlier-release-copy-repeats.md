# Open: a copy of an ended run of 0.5.0 repeats bundles

- **Found by:** an independent test, hosts part.
- **Symptom:** If the run is copied before its first `recv` under this release, both directories deliver all 5 files.
- **Cause:** `Acknowledgements._update_record` takes any directory without a record for the original.
- **Expected failure:** `test_copy_of_a_run_of_an_earlier_release_repeats_no_bundle` in `tests/client/test_ended_run_backups.py`.
- **Rejected on paper:** Comparing the vote's identity. 0.5.0 permits moving and archiving an ended run, which changes that identity as a copy
  does, so such runs would stop opening whole. Nothing in a directory of 0.5.0 shows whether another one exists.
