# A run hung after its directory in /dev/shm was deleted

- **Found by:** An independent test of 8896c97, recovery and operator parts:
  `recovery-removed-shared-memory-hangs-run`, `operator-removed-shared-memory-hangs-stop`.
- **Symptom:** Neither `run` nor `stop` ended, and processes stayed behind.
- **Cause:** The supervisor kept its mapping, while everything else read an old snapshot. The locks that
  identify the processes were gone too.
- **Fix:** The supervisor notices the deletion and restarts the host's processes, which it finds by
  their deleted locks in `/proc`. It writes the snapshot from its own mapping.
- **Failed attempts:** None.
- **Cost:** A paced run counts a restart of each node. Each start and end of a run lists `/proc`.
- **Test:** `tests/cluster/test_lost_shared_memory.py`.
