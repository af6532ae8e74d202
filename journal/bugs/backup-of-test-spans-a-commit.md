# A test's backup could span a commit

- **Found by:** a CI run, in `test_relisted_host_keeps_its_last_commit[b]`. It passed in 14 repetitions.
- **Cause:** An idle node committed while the test copied its host. The backup had the log from before that commit, and the watermark from after it, as their
  modification times show. The node rightly refused that store, whereas the test needs a rollback that only another host can detect.
- **Fix:** `back_up_host` repeats the copy if a log or watermark has changed meanwhile. No assertion changed.
