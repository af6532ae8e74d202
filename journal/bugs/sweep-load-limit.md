# `sweep` took a load past a limit for a replay error

- **Cases:** `results-sweep-load-past-limit-exit-status`.
- **Found by:** an independent test of 8896c97, results part.
- **Symptom:** `--load 2e6` wrote outputs and exited with 1, where `run` exits with 2.
- **Cause:** Only the trial checked the limit on stored fragments.
- **Fix:** Each load and variant is checked first. The margin search ends at a load that `run` would
  refuse.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_load_past_the_fragment_limit_is_refused_before_any_replay`,
  `test_margin_search_ends_at_the_submission_limit`.
