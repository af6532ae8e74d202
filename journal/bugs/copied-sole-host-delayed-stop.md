# The daemon of a copied sole host undid a launcher's stop

- **Found by:** An independent tester of 60c8ed5, core part (`core14-copied-sole-host-blocks-stop`).
- **Symptom:** The files of a host that mirrors itself were copied while a launcher was attached. That launcher's stop then
  took 9 to 72 s instead of 3 s.
- **Cause:** A regression of [the check for restored files](restored-sole-host.md). The launcher reopened the nodes to close
  them, but did not confirm the assignment, so the daemon deactivated the run again each time.
- **Fix:** The launcher installs the assignment before it reopens such a host, as `resume` and `stop` do.
- **Failed attempts:** None.
- **Cost:** One request per reopening of such a host.
- **Test:** `tests/cluster/test_returning_hosts.py`, `test_attached_launcher_stops_a_sole_host_whose_files_were_copied`.
