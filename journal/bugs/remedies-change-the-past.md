# `tune` and `report` advised changes before the present of a what-if option

- **Cases:** `operations-remedies-change-the-past`.
- **Found by:** an independent test of aabbd0fe, operations part.
- **Symptom:** With `--at 6h`, "Fix, verified" extended the pass at 2 h, and deferred a delivered product.
- **Cause:** Only the candidate passes respected the time of the `[branch]`.
- **Fix:** Passes, deferrals and single losses begin at that time. Storage and lifetimes, which no running node
  can change, are not tried. `report` tries other settings as edits of the `[branch]`.
- **Failed attempts:** None.
- **Limit:** The settings files of `tune` hold from the plan's start; its output says so.
- **Cost:** An option that only more storage would cure gets no remedy.
- **Test:** `tests/tuner/test_future_remedies.py`, `tests/tuner/test_candidate_periods.py`,
  `tests/tuner/test_tolerated_losses.py`.
