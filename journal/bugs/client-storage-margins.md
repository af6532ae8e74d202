# Storage margins did not follow client bundles

- **Cases:** `history-known-k25-early-refusal`.
- **Found by:** an independent test of 8896c97, history part (K25).
- **Symptom:** After one 1 MB bundle had left a 4 MB relay, it refused 10 kB from 74% on. A file of
  98.5% of its destination's store took 985 s instead of 12.
- **Cause:** The headroom and the reserve only grew. The 1% for expedited bundles yielded only to
  forecast submissions, so the file needed a claim.
- **Fix:** Large client bundles, requests and grants size the headroom only while they last. A received
  fragment reduces the 1% as a forecast does.
- **Open:** A source still leaves three headrooms beside a full neighbor, and space for one expedited
  submission that waits for it. The first prevents deadlocks and the second starvation
  ([storage-rule](../storage-rule.md)), so both stay. The history check no longer excuses either.
- **Cost:** None measured.
- **Test:** `tests/protocol/test_client_storage.py`. Expected to fail:
  `test_source_refuses_only_within_one_bundle_or_two_percent_of_its_store`.
