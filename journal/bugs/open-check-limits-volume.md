# Open: `check` refuses over 4,500 TB of traffic, which `run` accepts

Found by an independent test of aabbd0fe, stalls part. No fix has been attempted.

## `stalls-check-has-undocumented-limit`

- **Symptom:** For 5,000 submissions of 1 TB, `check` exits with 2 and "the flows offer more than the limit of 4500 TB".
- **Cause:** Only `solvers/capacity.py` compares the offered bytes with `MAX_VOLUME`.
- **Expected failure:** `test_check_accepts_the_offered_volume_that_run_accepts` in `tests/scenario/test_open_scaling_bugs.py`.
