# `resume` did not start the daemon of a removed host

- **Found by:** An independent test of aabbd0fe, operator part: `operator-resume-skips-removed-ssh-host`.
- **Symptom:** After a reboot that took longer than `failover_timeout`, an `ssh` host never rejoined.
- **Cause:** `resume` connected only to `layout.hosts`.
- **Fix:** It starts all members before it asks for the latest epoch, and warns about a removed host that does not answer.
  `status` lists removed hosts.
- **Failed attempts:** None.
- **Cost:** A removed host that drops packets delays `resume` and `stop` by 3 s.
- **Test:** `test_resume_starts_the_daemon_of_a_removed_host` in `tests/cluster/test_hosts_file_changes.py`.
