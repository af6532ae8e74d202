# A source gave the receipt for bytes that it had not read back

- **Cases:** `stores-receipt-for-damaged-upload`.
- **Found by:** an independent test of 8896c97, stores part.
- **Symptom:** A file that was damaged on the node's disk during its upload was accepted, and then
  replaced with a report.
- **Cause:** The checksums came from the request, and the staged extents were adopted unread.
- **Fix:** The node reads every client payload back before it accepts it, and refuses a damaged one.
  For an upload, the client repeats `FinishUpload`, and each request verifies 16 MB, so that 100 GB
  block neither the node's events nor the client's timeout.
- **Failed attempts:** None. Starting the upload again was rejected: on a bad sector it would never
  end.
- **Cost:** Submitting takes longer: medians of three uncompiled runs on a loaded machine rose from
  0.97 to 1.10 s for 10,000 payloads of 200 B, from 0.94 to 1.31 s for 2,000 of 100 kB, and from
  0.86 to 1.21 s for a file of 400 MB.
- **Test:** `test_upload_that_is_damaged_before_its_last_chunk_is_refused`.
