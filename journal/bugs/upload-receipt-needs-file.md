# An accepted upload was reported as bad input

- **Cases:** `clients-send-reports-accepted-file-as-failed`.
- **Found by:** an independent test of 8896c97, clients part.
- **Symptom:** The node was killed between its commit and its reply, and the file was then deleted.
  `send` said that nothing was accepted.
- **Cause:** The last chunk accepted the upload, and the node returned the receipt again only after
  it had hashed the whole payload again.
- **Fix:** A request of its own, `FinishUpload`, accepts it and carries the hash, so its repetition
  needs no file. A receipt for a generated key is never marked as a duplicate.
- **Failed attempts:** None.
- **Cost:** One more round trip per upload.
- **Test:** `test_lost_receipt_of_an_upload_is_returned_without_its_file`.
