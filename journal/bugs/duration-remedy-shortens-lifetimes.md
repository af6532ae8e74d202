# The `lifetime` remedy of `tune --duration` shortened later lifetimes

- **Cases:** `v-answers-duration-remedy-shortens-lifetime`.
- **Found by:** an independent test of the fix of [the hidden deadlines](duration-hides-deadlines.md).
- **Symptom:** `relaxed.toml` set 2 h for a flow whose later row had 13 h, and that row expired.
- **Cause:** The remedy scaled the lifetime of the rows that `--duration` had left, and a setting replaces that of every row.
- **Fix:** It scales the longest lifetime of the whole class. The remedy `shorter-lifetime` stops at the deadlines of a class with omitted rows.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/tuner/test_duration.py`, `test_relaxed_lifetime_is_not_below_that_of_a_later_row` and `test_shorter_lifetime_is_not_below_a_later_deadline`.
- **Regression:** The uncut plan has the stated priorities, so `--target hdtn` found no missed class for a bulk flow, and offered no lifetime (an
  independent test, `target-loses-lifetime-remedy`). The classes now come from the replayed plan.
  Test: `test_lifetime_remedy_covers_a_flow_whose_priority_the_target_lacks`.
