# A run on one machine hung if its disk was full when its nodes closed

- **Found by:** An independent tester, core part: `core8-full-disk-at-end-hangs-run`.
- **Symptom:** `run` polled without end, also after the space was freed. `status` showed absent nodes and no cause.
- **Cause:** The supervisor could not write its last snapshot, and then deleted the status table, the only other
  record of the close. A launcher did nothing about an inactive host with open nodes.
- **Fix:** The supervisor keeps its shared memory while only that records a close; the launcher removes it. A launcher
  also restarts such a host, as after another launcher that could not record its failure.
- **Cost:** Without a launcher, that shared memory stays until `resume`.
- **Test:** `tests/cluster/test_system_errors.py`: `test_run_ends_although_no_snapshot_can_be_written` and
  `test_launcher_restarts_nodes_that_were_ended_without_a_record`.
