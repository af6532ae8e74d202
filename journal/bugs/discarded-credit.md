# A sender stranded its backlog on a relay that it knew to be full

- **Found by:** an independent tester of 8b85335, protocol part. Cases:
  `protocol2-discarded-credit-floods-full-relay`.
- **Symptom:** After the last return contact, 42 of 60 bundles went to a full relay, which refused them. 0.3.0
  sent them over a later direct contact.
- **Cause:** Credit was discarded as soon as no signal could replace it. A transfer that no signal can answer
  is final.
- **Fix:** Credit stays until the relay has had a contact in which to drain, and while a waiting bundle has a
  timely detour that the router would take.
- **Cost:** A detour that is timely but too small keeps the link to the relay idle, as in 0.3.0.
- **Test:** `tests/protocol/test_stale_credit.py`.
