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
  submission that waits for it. The history check no longer excuses either.
- **Failed attempt:** One headroom beside a full neighbor. 1,500 congested and 600 distant fault seeds pass, but
  `test_submission_that_nearly_fills_its_source_passes_a_backlog_for_that_source` then delivers 0 of 33: the source
  accepts data into the space in which its neighbor's fragments must be exchanged. That loses accepted data, where the
  refusal loses none.
- **No fix is possible** for an expedited submission of over 2% of the store. A node drops nothing, so a source that
  refills to 98% after every release never has space for it, and bulk would block an expedited bundle for good.
- **Cost:** None measured.
- **Test:** `tests/protocol/test_client_storage.py`. Expected to fail:
  `test_source_refuses_only_within_one_bundle_or_two_percent_of_its_store`.
