# A damaged file in `RUN/acknowledged/` gave a traceback

- **Found by:** An independent tester of 79e59a3, replicas part.
- **Symptom:** With a zeroed file there, `extract` and `recv` ended with a `ValueError` traceback.
- **Cause:** The file's text was converted to a number without handling the error.
- **Fix:** Both name the file and the remedies, exit with 2, and deliver nothing, since any bundle might be a repetition.
- **Limits:** A deleted file was [fixed later](missing-acknowledgement-file.md), and so was an empty one.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_zeroed_acknowledgement_file_is_named` in `tests/client/test_ended_stores.py`.
