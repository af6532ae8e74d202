# An interrupted fetch of `RUN/held` was never completed

- **Found by:** An independent tester of 8896c97, operator part: `operator-old-run-fetch-never-completed`.
- **Symptom:** After the disk had filled during the first `extract` of a 0.1.0 run, each later one called
  intact bundles damaged.
- **Cause:** An index file counted as proof of a complete fetch, and files were written in place.
- **Fix:** Files are replaced atomically. `recv` and `extract` verify them, and fetch a missing or damaged
  one again (7ebac65).
- **Failed attempts:** None.
- **Cost:** The payloads are read twice.
- **Test:** `tests/cluster/test_collection.py`: `test_interrupted_fetch_is_completed`.
