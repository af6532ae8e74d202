# `resume` opened another directory of a host

- **Found by:** An independent test of aabbd0fe, operator part: `operator-resume-forgets-changed-directory` and
  `operator-default-directory-depends-on-address`.
- **Symptom:** After a host had moved to a larger disk, a plain `resume` continued from the abandoned copy: 5 of 8 accepted files were gone under a
  passed audit. A daemon that had been started by hand came back in an empty default directory.
- **Cause:** `resume --hosts` kept the earlier OpenSSH keys if the epoch continued. Nothing recorded the directory that a daemon really used, and the
  default one was named after the unresolved address.
- **Fix:** Every key is recorded. `run.json` also has the directory that each daemon reports, before that daemon may serve, and OpenSSH starts it
  there. A move begins a new epoch, which makes the abandoned copy out of date. A changed `directory` is refused while the daemon runs in another. The
  default directory is the existing one for an equivalent address. See [hosts-file-changes](../hosts-file-changes.md).
- **Limits:** A copy that is older than its original within one epoch is a restored backup, and needs a witness. So is a move by hand of which no
  launcher learns.
- **Failed attempts:** None.
- **Cost:** After a move, `resume` restarts all nodes once.
- **Test:** `test_abandoned_directory_of_a_host_is_never_continued` and the three tests around it in `tests/cluster/test_hosts_file_changes.py`.
