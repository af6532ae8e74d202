# The collection deleted a removed host that it had not compared

- **Found by:** an independent test, replicas part.
- **Symptom:** A removed host with the only copy of 5 accepted files booted during the download. The audit passed, and its files were deleted.
- **Cause:** The comparison skipped the silent host, and the later collection of its logs permitted the deletion.
- **Fix:** If a removed host was silent, the comparison is repeated after the download. One that is still silent keeps its files.
- **Cost:** A removed host that drops packets delays the collection by 3 s more.
- **Test:** `test_host_that_is_not_collected_keeps_its_captures[get_commit_extents]` in `tests/cluster/test_removed_hosts.py`. The second
  comparison was checked only with the independent test's script.
