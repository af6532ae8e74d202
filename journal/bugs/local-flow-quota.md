# A flow within one node crashed the quotas

- **Found by:** an independent test of 8896c97, protocol part
  (`protocol-local-flow-quota-traceback`).
- **Symptom:** `IndexError` in `check` and `run` of a congested plan.
- **Cause:** Its path has no contact, and the last one was read.
- **Fix:** Such a flow gets no quota.
- **Cost:** None.
- **Test:** `tests/scenario/test_extreme_values.py`,
  `test_congested_plan_may_have_a_flow_within_one_node`.
