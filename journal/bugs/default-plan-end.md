# The derived end of a plan omitted a contact, or was invalid

- **Found by:** an independent test of 8896c97, inputs part
  (`inputs-convert-late-permanent-contact`, `inputs-init-ten-year-contact`).
- **Symptom:** `convert` crashed or wrote an inverted contact, and `init` wrote an `end` that
  `check` refused.
- **Cause:** `find_last_end` ignored the starts of permanent contacts, and `init` added a light time
  without a limit.
- **Fix:** A permanent contact that starts after all others have ended lasts 30 days, as if all were
  permanent. The end is at most 10 years.
- **Cost:** None.
- **Test:** `tests/scenario/test_ineffective_input.py`,
  `test_permanent_contact_may_start_after_all_others_end` and the one after it.
