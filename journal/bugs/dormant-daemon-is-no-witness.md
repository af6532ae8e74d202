# A former host whose daemon OpenSSH starts revealed no rollback

- **Found by:** an independent test, hosts part, of two fixes that had been merged: 4488c5ad and 3537a6a3.
- **Symptom:** A host was restored while its mirror's host was down and omitted. `stop` started the latter's daemon, and exited with 0 although
  only that host had 5 of 8 accepted files.
- **Cause:** Such a daemon serves only some requests until `resume`. It refused `GetCommitExtents`, and the refusal counted as silence.
- **Fix:** It serves that request, which only reads files.
- **Test:** `test_audit_asks_an_omitted_host_whose_daemon_it_starts` in `tests/cluster/test_former_ssh_hosts.py`.
