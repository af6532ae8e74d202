# A refused expedited bundle left on an additional hop of an earlier plan

- **Found by:** an independent test of aabbd0fe, history part. Case: `history-refused-expedited-takes-stale-hop`.
- **Symptom:** Plans with a full neighbor and a detour failed the audit with `priority.bulk_first`, without any fault: 5 of 30 seeds.
- **Cause:** The node was wrong, not the audit. Its ledger named an additional hop for the class. While the bundles were held as refused,
  the queue was empty, so bulk started on that hop. The returning bundles then used the same plan, behind that bulk.
- **Fix:** An expedited queue with several assignments is planned again when it stops being empty. 380 plans of that shape, 300 of them
  with outages, long delays or a third hop, pass the unchanged audit.
- **Test:** `test_refused_expedited_bundle_takes_no_additional_hop_of_an_earlier_plan` in `tests/protocol/test_overtaking.py`.
