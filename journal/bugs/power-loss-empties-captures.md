# A power loss emptied a run's captures

- **Found by:** an independent tester of a35685f, core part (`core13-power-loss-empties-captures`).
- **Symptom:** After a power loss behind the close, `resume` passed with captures of 0 bytes. A paced run lost the packets of committed transmissions.
- **Cause:** Only the launcher synced captures, after the nodes counted as closed and were no longer recomputed.
- **Fix:** A node syncs them before it counts as closed and, in a paced run, after each burst. A restarted writer removes a zeroed tail.
- **Failed attempts:** None.
- **Cost:** One sync per captured burst of a paced run, also during its fast-forward.
- **Test:** `tests/cluster/test_capture_syncs.py`, `test_restarted_writer_removes_the_zeros_of_a_power_loss`.
