# The replay of `check` ignored the seed

- **Cases:** `answers-check-replay-ignores-seed`.
- **Found by:** an independent test of 8896c97, answers part.
- **Symptom:** `check` warned of a loss that `run` did not have.
- **Cause:** Its scenario had the default seed.
- **Fix:** It has the scenario's seed.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/tuner/test_stated_results.py`.
