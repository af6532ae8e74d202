# A link that was listed as down carried data

- **Found by:** an independent test of aabbd0fe, inputs part. Case: `inputs-down-link-follows-plan`.
- **Symptom:** With `listed_links`, a direction with a rate of 0 followed the plan.
- **Cause:** Only rows with a status and the exact link type counted as listed.
- **Fix:** Omitted directions and unbooked activities count too, a row without a type covers all links of its nodes, and a skipped row that matches no link causes a warning.
- **Test:** `test_link_that_is_listed_as_down_does_not_follow_the_plan` in `tests/scenario/test_displayed_values.py`.
