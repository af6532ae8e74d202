# Two launchers damaged each other's export

- **Found by:** An independent test of 8896c97, stores and operator parts:
  `stores-second-export-truncates-held`, `operator-two-directories-export-race`.
- **Symptom:** With two run directories on one run, one export crashed, or a launcher exited with 0 and
  10 MB of 400 MB.
- **Cause:** Exports shared `staging/` without a lock, and rewrote in place the files that another
  launcher was downloading.
- **Fix:** A lock per run serializes exports and the deletion. An export only replaces files atomically,
  with equal ones, so a download needs no lock and a paused launcher blocks nobody.
- **Failed attempts:** None.
- **Cost:** During a repeated export, a host has two copies of one node's held payloads.
- **Test:** `tests/cluster/test_collection.py`:
  `test_concurrent_exports_give_every_launcher_intact_files`.
