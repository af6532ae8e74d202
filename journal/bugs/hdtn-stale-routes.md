# HDTN was slower than the latency that `tune` approved (K13)

- **Found by:** a run of HDTN behind `links` (links.md).
- **Symptom:** On `five-nodes`, commands took 170 s against a predicted 100 s.
- **Cause:** HDTN recomputes routes only when one of a node's own links changes, so bundles looped
  after a later hop's pass had ended.
- **Fix:** The export gives each node that has a choice an idle link, which comes up after every
  pass. With HDTN f92cec5c the commands take 91 s, against 170 s without it in a simultaneous run,
  and every class is within its prediction.
- **Rejected:** Modelling stale routes in the trials, which would have refused plans that HDTN can
  deliver.
- **Cost:** One contact per such node and distinct end of a pass. Beyond 100,000 they are omitted,
  and the report says so.
- **Test:** `tests/tuner/test_export.py`, `test_hdtn_node_with_a_choice_reroutes_after_each_pass`.
- **Not changed:** ION's bulk median exceeded the prediction by 12% and 32% only with its clock sped
  up 60 and 100 times, where its route search times out. The prediction is for real time.
