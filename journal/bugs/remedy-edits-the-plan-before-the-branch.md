# Remedies and losses named one plan, and edited another

- **Found by:** an independent test of aabbd0fe, operations part: `operations-advice-extends-at-wrong-rate`, `operations-tune-defers-other-product`,
  `operations-tune-added-pass-loss`, and the deferrals of `operations-remedies-change-the-past`.
- **Symptom:** An extension was verified at 20 times its pass's rate. "Defer s4" was verified by deferring s3. The loss of an added pass failed its trial.
- **Cause:** Rows, passes and flows were taken from the plan after the scenario's changes, and `_edit_base` applied them to the plan before.
- **Fix:** `change_scenario` resolves each edit on the changed plan. Requested time joins the `[branch]`, so no node knows of it in the past, or else the
  change that added its template. `trace_flows` maps rows back through the product rules. Only future submissions are deferred, and a periodic flow
  with a past gets an earlier end instead of another interval.
- **Test:** `tests/scenario/test_change_order.py` and `tests/tuner/test_changed_input.py`.
