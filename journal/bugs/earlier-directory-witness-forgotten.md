# A host's earlier directory was forgotten after a rename or a rebuild

- **Found by:** an independent test, recovery part.
- **Symptom:** Host a was restored from a backup, and b's daemon restarted on an empty directory. If `resume --hosts` renamed b, or if the run directory was
  rebuilt later, the audit passed without 3 accepted bundles, although b's earlier directory had them. `extract` did not save them in any case.
- **Cause:** The earlier directories were recorded by host name, and only in `run.json`. `extract` read only the newest replica of each node, and no earlier directory.
- **Fix:** `Layout.used_directories` has each daemon's directories by address and port, from the first epoch on, so the hosts keep them. `list_used_directories`
  is the only reader. `extract` reads them too, and saves the bundles of every replica whose host has a confirmed frame that the newest replica lacks.
- **Limits:** A layout is fixed within an epoch, so a directory that a daemon both enters and leaves between two epochs of commands is only in `run.json`.
  A diverged replica may hold a bundle that was received later, which `extract` then saves again; it exits with 1. The reports of such a replica are not printed.
- **Cost:** `extract` of a run that has not ended reads each host's logs once more.
- **Test:** `test_earlier_directory_outlasts_a_rename_and_the_run_directory` in `tests/cluster/test_replaced_witnesses.py`.
