# A test's deletion of a live store raced with its rebuild

- **Found by:** `.ci/run` on aabbd0fe (K114).
- **Symptom:** `rmtree` raised "Directory not empty" in `test_mirrors_repair_damage_and_hosts_export_what_they_hold`.
- **Cause:** The node noticed the first deleted files, and its successor wrote new ones while the test was still deleting.
- **Fix:** The test suspends the node during the deletion.
- **Test:** that one, in `tests/client/test_integrity.py`.
