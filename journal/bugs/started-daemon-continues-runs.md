# `extract` continued an interrupted run, and called it failed

- **Found by:** An independent test of aabbd0fe, operator part: `operator-extract-restarts-interrupted-run`.
- **Symptom:** The plan time went from 3,474 to 8,706 s without a launcher. `run --hosts` and `tune --hosts` continued other runs likewise.
- **Cause:** A daemon that OpenSSH started rejoined every active run in its directory.
- **Fix:** Such a daemon leaves each run dormant until a `resume` or `stop` of that run sends `RejoinRun`. It serves a dormant run's files, but no
  vote, heartbeat or connection, since a surviving host would otherwise find a majority. `extract` no longer calls a run without a majority failed.
- **Failed attempts:** None.
- **Cost:** Each run on a rebooted host needs its own `resume`. The daemon protocol has a new version.
- **Test:** `test_extract_leaves_an_interrupted_run_for_resume` and `test_new_run_leaves_an_interrupted_one_for_resume` in
  `tests/cluster/test_removed_hosts.py`.
