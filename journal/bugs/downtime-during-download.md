# `recv` exited if a scripted downtime began during a download

- **Found by:** An independent tester of 8896c97, connectors part: `connectors-recv-exits-in-scripted-downtime`.
- **Symptom:** Exit status 1, if the file exceeded 4 MB and the downtime exceeded `--timeout`.
- **Cause:** Only polls and acknowledgements waited for a node that was down.
- **Fix:** A receiver that has waited without a timeout, as `recv` and iteration do, continues the
  download at its offset.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/client/test_download_downtime.py`.
