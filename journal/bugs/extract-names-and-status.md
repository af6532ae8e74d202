# `extract` used other names than `recv`, and exited with 0 after a loss

- **Found by:** An independent test of 8896c97, clients part: `clients-extract-names-differ`,
  `clients-extract-exit-0-when-damaged`.
- **Symptom:** Unnamed payloads got the names that `recv` had given to others. A bundle with a missing
  fragment left the status at 0.
- **Cause:** It numbered all submissions from 1, and counted only the damage that it found itself.
- **Fix:** It uses each endpoint's numbers, continued for bundles that had not arrived, and counts every
  bundle that it cannot save.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/client/test_output_directory.py`: `test_extract_uses_the_numbers_of_the_endpoint`,
  `test_extract_fails_if_a_fragment_is_gone`.
