# An added pass made files expire, because the planner planned the past again

- **Found by:** an independent test of aabbd0fe, protocol part. Case: `protocol-added-pass-replans-the-past`.
- **Symptom:** 11 of 40 files expired after a change added a pass that no bundle could use.
- **Cause:** A revision's reservations or quotas were for the whole forecast, from plan time 0.
- **Fix:** They are for the traffic that the earlier revisions have left, from where it is ([plan-revisions.md](../plan-revisions.md)).
  A revision therefore restores no used quota either.
- **Cost:** Up to about 4,000 ranges are moved for each revision of a plan that has reservations or quotas.
- **Tests:** `tests/solvers/test_plan_revisions.py`.
