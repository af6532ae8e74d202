# `passes` said that no tested candidate helps when none was tested

- **Found by:** an independent test of 4142f118.
- **Symptom:** With the own sample on time and 2 of 12 others missing, "no tested set of candidates measurably helps" followed
  13 replays, none with a candidate. It also followed a request that reduced the own sample's misses and was dropped.
- **Cause:** One sentence served every empty request.
- **Fix:** The verdict names the rule that applied. The search is unchanged.
- **Test:** `tests/tuner/test_passes.py`, `test_rare_misses_do_not_imply_that_candidates_were_tested` and
  `test_pass_for_the_own_sample_alone_must_prevent_all_its_misses`.
