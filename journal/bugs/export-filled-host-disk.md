# A run whose client bundles took half of a host's disk could not be ended

- **Found by:** An independent tester of 8896c97, operator part: `operator-export-fills-host-disk`.
- **Symptom:** With 55 MB in custody on a disk of 100 MB, `stop` and every `resume` failed with ENOSPC.
- **Cause:** The host wrote a second copy of every payload before it sent any.
- **Fix:** The export lists the verified ranges of the store's payload file, and the daemon sends
  those. The launcher receives the same files as before, and verifies them. A copy that an earlier
  release has left is deleted first.
- **Failed attempts:** None.
- **Cost:** A later fetch reads the store again, and the mirror if a payload has become damaged.
- **Test:** `tests/cluster/test_collection.py`: `test_export_needs_no_disk_space_for_the_payloads`.
