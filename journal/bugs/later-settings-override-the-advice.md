# `tune` and `report` could not change a setting that a later change assigns (K51)

- **Found by:** an independent test of aabbd0fe, answers part: `answers-tune-ignores-later-setting`.
- **Symptom:** `[[changes]]` selected `sabr` at 100 s. `tune` advised deferring 40% of the data, although `balanced` delivers everything.
- **Cause:** Trials changed only the first settings.
- **Fix:** `remedies/later_settings.py` omits such keys or gives them the values that the search would try. `tune` verifies the result as the remedy
  `later-settings`, and names the overriding entries. `report` tests the same edits, and removes the overrides of each setting that it tests.
  `settings.toml` cannot hold the edit, so the exit status stays 3.
- **Test:** The two tests `..._edits_the_change_that_overrides_its_settings` in `tests/tuner/test_changed_input.py`.
