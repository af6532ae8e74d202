# A disk that was full for seconds ended a run

- **Found by:** An independent test of 8896c97, recovery part:
  `recovery-full-disk-at-capture-or-export`.
- **Symptom:** A capture or an export that met a full disk failed at once, on a host with a traceback.
- **Cause:** Neither waited for space.
- **Fix:** Captures write like stores. The export, the download and the audit are repeated for 60 s, and
  then name the disk.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/cluster/test_system_errors.py`: `test_capture_waits_for_disk_space`,
  `test_export_and_audit_wait_for_disk_space`.
