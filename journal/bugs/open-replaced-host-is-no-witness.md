# Open: a replaced host is no witness if its successor has its name

- **Found by:** an independent test, replicas part.
- **Symptom:** A host was restored while its mirror's host was down, and `resume --hosts` gave the latter's name to a new machine. The old machine accepted
  logins again, but `stop` never started its daemon, and passed the audit without 5 of 8 accepted files.
- **Cause:** `list_omitted_hosts` drops a host whose name is still listed, although its address is not.
- **Workaround:** Give a replacement a new name, or start the old machine's daemon before `stop`.
- **Expected failure:** `test_audit_asks_a_host_whose_name_a_replacement_has` in `tests/cluster/test_replaced_witnesses.py`.
