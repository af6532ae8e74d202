# Open: moving a live paced run to another file system loses accepted bundles

- **Found by:** an independent test, operator part.
- **Symptom:** After `mv RUN /other/disk` and `resume`, the bundles that were accepted during the copy are gone, and the audit passes.
  docs/run-directory.md permits the move.
- **Cause:** `mv` copies and then deletes. The nodes commit until the directory is gone, and no record of those commits outlasts them.
- **Possible fix:** A supervisor whose directory was deleted keeps the stores' versions in shared memory, under the run ID, and `resume`
  refuses an older store. The manual permits only a rename.
- **Expected failure:** `test_copy_and_deletion_of_a_live_run_loses_no_bundle_silently` in `tests/cluster/test_operator_workflows.py`.
