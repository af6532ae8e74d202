# `stop` blamed an address for a daemon of an earlier release

- **Found by:** an independent tester of dd7be1a, operator part.
- **Symptom:** Against running daemons of 0.3.0, `stop` reported "host  has its address".
- **Cause:** Their status has no host name, which counted as another host's.
- **Fix:** The message names the daemon's release, and the upgrade step.
- **Cost:** None.
- **Test:** `test_daemon_of_an_earlier_release_is_named_as_such` in `tests/cluster/test_status.py`.
