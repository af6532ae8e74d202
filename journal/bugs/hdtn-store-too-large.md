# An HDTN export with a very large store did not start

- **Found by:** an independent tester of a35685f, operator part (`operator13-hdtn-export-with-unlimited-store`).
- **Symptom:** With a budget of 20 TB, or none under `--fix 'nodes.*'`, `tune` exited with 0 and HDTN refused its configuration.
- **Cause:** HDTN addresses 2³² - 4 segments, and the export had no limit.
- **Fix:** The file has at most that size if it then holds all traffic at once. Otherwise the budget is refused.
- **Failed attempts:** None.
- **Cost:** HDTN's allocator takes about 530 MB for such a file.
- **Test:** `test_hdtn_store_stays_within_the_segments_that_it_can_address`.
