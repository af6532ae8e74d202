# A bundle of an ended run was delivered before its creation

- **Found by:** An independent test of 8896c97, stores part: `stores-delivery-before-creation`.
- **Symptom:** `creation_time` 601.7 and `delivery_time` 211.0.
- **Cause:** A lagging node dates a submission by the wall clock, and the mailbox of an ended run used
  the node's end as the handover time.
- **Fix:** The handover time, and each time in `explain`, is at least the creation time.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/client/test_lagging_source.py`.
