# A flipped bit in a run's input changed its result

- **Cases:** `results-input-bit-flip-changes-result`.
- **Found by:** an independent test of 8896c97, results part.
- **Symptom:** A resumed run lost 12 of 19,000 bundles with a passed audit, and `audit` of a
  finished run reported a false violation.
- **Cause:** `input/` had no checksum, although everything is recomputed from it and audited against
  it.
- **Fix:** Version 3 of `input/` has `checksums.json`, and every load verifies each file. Versions 1
  and 2 load without it. `resume` [replaces a host's damaged copy](rebuilt-run-directory.md).
- **Failed attempts:** None.
- **Cost:** Each load reads all of `input/` once.
- **Test:** `tests/scenario/test_run_config_files.py`.
