# A stopped run ended too early after two restarts

- **Found by:** `test_stopped_run_without_frame_logs_is_recomputed_up_to_its_stores`, which failed
  in 2 of 6 runs on a busy machine.
- **Symptom:** A run that was stopped after 10,000 s and lost its frame logs ended at 122 s. Its
  summary and audit were correct for that time.
- **Cause:** A node deletes its store to recompute it, and kept the store's plan time only in shared
  memory. The failing run's log shows a second start of the nodes, during such a deletion.
  [An export](export-restarts-running-nodes.md) could cause that start.
- **Fix:** The time is written to `frames/N.time` before the deletion. The test then passed in 12 of
  12 concurrent runs.
- **Cost:** Two syncs for each replaced store.
- **Test:** `tests/emulator/test_replaced_store.py`.
