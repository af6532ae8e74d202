# A continuation delivered a part of a submission

- **Cases:** `replay-known-k18-continuation-delivers-part`.
- **Found by:** a reading of the code; reproduced by an independent test of 8896c97, replay part.
- **Symptom:** 7 MB of a 10 MB submission that expires counted as delivered. `green_size` and
  `report_to` were dropped.
- **Cause:** A backlog file had one unrelated row per custodian of a fragmented submission.
- **Fix:** The optional columns `part_of`, `green_size` and `report_to`. Each row remains a
  submission of its own flow, so the ledger, the audit and the bounds are unchanged, but the
  destination delivers the parts together. A waiting part can be evicted like a fragment.
- **Failed attempts:** None. One row per submission would resend bytes that have arrived, and could
  exceed a store.
- **Cost:** Three more columns; files without them load as before. Bundle counts still include each
  part. Pending expiry reports are still not listed, because their submissions are not in the
  continuation.
- **Test:** `test_continuation_delivers_all_parts_of_a_submission_or_none`,
  `test_parts_that_fill_the_destination_are_evicted`, `test_backlog_keeps_green_size_and_report_to`.
