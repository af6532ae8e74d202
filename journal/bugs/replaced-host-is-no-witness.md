# A replaced host was no witness if its successor had its name

- **Found by:** an independent test, replicas part.
- **Symptom:** A host was restored while its mirror's host was down, and `resume --hosts` gave the latter's name to a new machine. The old machine accepted
  logins again, but `stop` never started its daemon, and passed the audit without 5 of 8 accepted files.
- **Cause:** `list_omitted_hosts` dropped a host whose name was still listed, although its address was not.
- **Fix:** That host is retired as `NAME at ADDRESS port PORT`, with its login and directory. The audit, `extract`, the collection of captures, later
  `resume` commands and the announcements therefore ask it. If the successor has the same login and `directory`, no second daemon is started on that disk.
- **Same mistake elsewhere:** A superseded host did not compare its commits with a successor of its own name. A host that kept its address and changed its
  `directory` had no entry to retire: `run.json` now lists the earlier directories, which the host's current daemon reads before the audit.
- **Limits:** A machine whose address and port a successor has taken cannot be reached.
- **Cost:** `stop` and `extract` wait for the previous address of a moved host, as for an omitted one: up to 3 s, or 15 s for OpenSSH.
- **Test:** `tests/cluster/test_replaced_witnesses.py`, `tests/cluster/test_copy_holders.py`.
