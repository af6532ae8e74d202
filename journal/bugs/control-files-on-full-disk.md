# A full disk at the write of a control file ended a run, or was never reported

- **Found by:** A review of the writes of the launcher and the daemon; then reproduced by the tests below.
- **Symptom:** One `ENOSPC` for `collector.json`, `control/active`, the assignment, `endpoints.json`, a lock or most
  updates of `run.json` failed the run at once, without naming the disk. `stop` failed likewise, and advised `resume`,
  which continued the run. For `served.json`, the launcher retried without end.
- **Cause:** Only stores, exports and one update of `run.json` waited for space. A launcher skips a host that refuses
  a request, and could not tell a full disk from another refusal.
- **Fix:** All these writes are repeated for 60 s, and then raise `DiskFullTimeoutError`, which a daemon's reply
  identifies and a launcher never skips. If `run.json` lacks a requested stop, the error says so. Failure records and
  snapshots still make one attempt.
- **Not changed:** The creation of a run directory and the upload of the input to a host fail at once.
- **Failed attempts:** None.
- **Cost:** A launcher shows no progress while it waits. A reply has one more optional field.
- **Test:** `tests/cluster/test_control_files.py`.
